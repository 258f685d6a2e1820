"""Followers misorder a slot that restores a state whose earlier exporter has expired."""

import asyncio

import coreguard

from support import IS_CONTROL
from support.follow_order import check_order, submit_state

PAIR_COUNT = 12
RETENTION_SLOTS = 240
IDLE_SLOTS = 190
# Validators list a package for a while after its retention.
DELETION_SLOTS = 110


async def submit_pairs(cluster):
    """Returns the first slot and the hashes of the pairs, and the Python follower's order."""
    network = coreguard.Network.load(cluster.network_path)
    async with coreguard.Client(network) as client:
        origins, pairs = [], []
        for index in range(PAIR_COUNT):
            await asyncio.to_thread(cluster.sleep_slots, 1)
            origins.append(
                await submit_state(cluster, client, f"empty {index}", int(cluster.get_slot()), None)
            )
        await asyncio.to_thread(cluster.sleep_slots, IDLE_SLOTS)
        first_slot = int(cluster.get_slot())
        for index, origin in enumerate(origins):
            await asyncio.to_thread(cluster.sleep_slots, 1)
            slot = int(cluster.get_slot())
            exporter = await submit_state(cluster, client, f"job {index}", slot, origin)
            importer = await submit_state(cluster, client, f"empty {index}", slot, exporter)
            pairs.append((exporter.package_hash, importer.package_hash))
        if not IS_CONTROL:
            expiry_slot = cluster.load_network().parameters.get_retention_end_slot(
                origins[-1].anchor_slot
            )
            await asyncio.to_thread(cluster.sleep_until, expiry_slot + DELETION_SLOTS)
        follower = client.follow_packages(
            coreguard.Cursor.create(network, [0], from_slot=first_slot)
        )
        async with asyncio.timeout(15):
            guarantees = [await anext(follower) for _ in range(2 * PAIR_COUNT)]
        return first_slot, pairs, [each.report.package_hash for each in guarantees]


def test_follow_order_after_exporter_expired(cluster):
    cluster.start(slot_ms=300, retention_slots=RETENTION_SLOTS)
    first_slot, pairs, python_order = asyncio.run(submit_pairs(cluster))
    check_order(cluster, pairs, python_order, "--from-slot", first_slot, timeout_secs=8)
