"""A short pause of `follow` expires its cursor, because of a report that nobody has shards of."""

import asyncio
import signal

import coreguard_7ca1b54f as old_client

from support import IS_CONTROL, require
from support.mocks import MockGuarantors

RETENTION_SLOTS = 120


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


def follow_until(cluster, end_slot):
    timeout_secs = (end_slot - cluster.get_slot()) * cluster.slot_ms / 1000
    arguments = ["follow", "--core", 0, "--cursor", "cursor"]
    return cluster.run_client(*arguments, timeout_secs=timeout_secs)


def test_cursor_expires_with_uncertified_report(cluster):
    cluster.start(slot_ms=500, retention_slots=RETENTION_SLOTS)
    slot = cluster.get_next_rotation(4)
    signers = cluster.get_guarantors(0, slot)[:2]
    for node in signers:
        node.stop(signal.SIGTERM)
    asyncio.run(distribute_without_shards(cluster, signers, slot))
    cluster.start_nodes(signers)
    expiry_slot = slot + cluster.rotation_slots + 2 + RETENTION_SLOTS
    result = follow_until(cluster, expiry_slot - 2)
    require(result.status is None and not result.stdout, f"the first run: {result.last_error}")
    cluster.sleep_until(expiry_slot + 2)
    result = follow_until(cluster, expiry_slot + 12)
    if result.status == 1:
        raise AssertionError(f"after a pause of 4 slots: {result.last_error}")
    print("the follower resumed")
