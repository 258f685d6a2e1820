"""A Python cursor expires with a report that the ledger has excluded, although it missed nothing."""

import asyncio
import signal
from contextlib import suppress

import coreguard
import coreguard_7ca1b54f as old_client

from support import IS_CONTROL, require, require_within
from support.mocks import MockGuarantors

RETENTION_SLOTS = 120


async def follow_until(cluster, cursor, end_slot):
    async with coreguard.Client(coreguard.Network.load(cluster.network_path)) as client:
        follower = client.follow_packages(cursor)
        with suppress(TimeoutError):
            async with asyncio.timeout((end_slot - cluster.get_slot()) * cluster.slot_ms / 1000):
                await anext(follower)
                require(False, "the package was certified")
        return follower.cursor


async def distribute_without_shards(cluster, signers, slot):
    """Acts as two guarantors that crash between sending a guarantee and serving its shards."""
    async with MockGuarantors(cluster, signers) as mocks:
        key = old_client.load_key(cluster.directory / "builder-0.key")
        package = old_client.build_package(mocks.network, key, 0, b"block", anchor_slot=slot)
        refinement = old_client.Refinement((5).to_bytes(4, "little"), 514, [b"block"])
        guarantee = mocks.sign_guarantee(package, refinement)
        mocks.shards.clear()
        await asyncio.to_thread(cluster.sleep_until, slot + 0.5)
        if not IS_CONTROL:
            await mocks.distribute_guarantee(guarantee)
    return package


def wait_for_exclusion(cluster, package):
    def is_excluded():
        listed = cluster.run_client("list", "--core", 0).fields["packages"]
        return all(each["package_hash"] != f"0x{package.hash.hex()}" for each in listed)

    require_within(is_excluded, 20, "the report is excluded")


def test_python_cursor_keeps_excluded_report(cluster):
    cluster.start(slot_ms=500, retention_slots=RETENTION_SLOTS)
    cursor = coreguard.Cursor.create(coreguard.Network.load(cluster.network_path), [0])
    slot = cluster.get_next_rotation(4)
    signers = cluster.get_guarantors(0, slot)[:2]
    for node in signers:
        node.stop(signal.SIGTERM)
    package = asyncio.run(distribute_without_shards(cluster, signers, slot))
    cluster.start_nodes(signers)
    cursor = asyncio.run(follow_until(cluster, cursor, slot + 50))
    wait_for_exclusion(cluster, package)

    # Both clients continue from one cursor, and pause while the excluded report's slot expires.
    (cluster.directory / "cursor").write_text(str(cursor))
    arguments = ["follow", "--core", 0, "--cursor", "cursor"]
    cluster.run_client(*arguments, timeout_secs=4)
    cursor = asyncio.run(follow_until(cluster, cursor, slot + RETENTION_SLOTS))
    cluster.sleep_until(slot + RETENTION_SLOTS + 20)
    result = cluster.run_client(*arguments, timeout_secs=3)
    require(result.status is None, f"`follow` failed too: {result.last_error}")
    try:
        asyncio.run(follow_until(cluster, cursor, slot + RETENTION_SLOTS + 35))
    except coreguard.ExpiredCursorError as error:
        raise AssertionError(
            f"`follow` resumes, but Python raises after a pause of 26 slots: {error}"
        ) from error
    print("both followers resumed")
