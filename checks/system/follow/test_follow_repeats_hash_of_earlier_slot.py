"""Followers return a package hash twice, once with false data, if the forgery has a later anchor."""

import asyncio
import json
import signal
from contextlib import suppress
from dataclasses import replace

import coreguard
import coreguard_7ca1b54f as old_client
from coreguard_7ca1b54f.codec import decode_exact

from support import IS_CONTROL, require
from support.mocks import MockGuarantors


async def certify_forgery(cluster, colluders, slot, package_hash):
    async with MockGuarantors(cluster, colluders) as mocks:
        key = old_client.load_key(cluster.directory / "builder-0.key")
        # Only the report's fields come from this package. Validators never check its signature.
        package = old_client.build_package(mocks.network, key, 0, b"false", anchor_slot=slot)
        refinement = old_client.Refinement((5).to_bytes(4, "little"), 514, [b"false"])
        guarantee = mocks.sign_guarantee(package, refinement)
        report = decode_exact(package_hash + guarantee.report.encoding[32:], old_client.Report.read)
        signatures = [
            (i, key.sign(b"jam_guarantee" + report.hash)) for i, key in mocks.keys.items()
        ]
        await asyncio.to_thread(cluster.sleep_until, slot + 0.5)
        await mocks.distribute_guarantee(
            replace(guarantee, report=report, signatures=tuple(sorted(signatures)))
        )
        await asyncio.sleep(3)


async def follow_core(cluster):
    """Returns the hash and the dispute flag of each package."""
    network, entries = coreguard.Network.load(cluster.network_path), []
    async with coreguard.Client(network) as client:
        follower = client.follow_packages(coreguard.Cursor.create(network, [0]))
        with suppress(TimeoutError):
            async with asyncio.timeout(12):
                async for guarantee in follower:
                    entries.append((guarantee.report.package_hash, follower.is_disputed))
    return entries


def test_follow_repeats_hash_of_earlier_slot(cluster):
    cluster.start(validator_count=9, slot_ms=500)
    package_hash = cluster.submit_file(cluster.create_file(100)).fields["package_hash"]
    slot = cluster.get_next_rotation(6)
    colluders = cluster.get_guarantors(0, slot)[:2]
    for node in colluders:
        node.stop(signal.SIGTERM)
    if not IS_CONTROL:
        asyncio.run(certify_forgery(cluster, colluders, slot, bytes.fromhex(package_hash[2:])))
    lines = cluster.run_client("follow", "--core", 0, timeout_secs=12).stdout.splitlines()
    cli = [(each["package_hash"], "is_disputed" in each) for each in map(json.loads, lines)]
    python = asyncio.run(follow_core(cluster))
    require(cli and python, "a follower returned nothing")
    counts = [entries.count((entries[0][0], False)) for entries in (cli, python)]
    assert max(counts) <= 1, f"`follow` and Python returned the hash, unflagged, {counts} times"
