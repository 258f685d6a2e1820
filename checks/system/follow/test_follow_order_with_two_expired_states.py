"""Followers misorder a slot in which both states of a cycle have an expired exporter."""

import asyncio

import coreguard

from support import IS_CONTROL, require
from support.follow_order import check_order, submit_state

PAIR_COUNT = 12
RETENTION_SLOTS = 240
ORIGIN_DELAY_SLOTS = 80
PAIR_DELAY_SLOTS = 290
# Validators list a package for a while after its retention.
DELETION_SLOTS = 110


async def submit_pairs(cluster):
    """Returns the first slot and the hashes of the pairs, and the Python follower's order."""
    network = coreguard.Network.load(cluster.network_path)
    async with coreguard.Client(network) as client:
        origins, pairs, start_slot = [], [], int(cluster.get_slot())
        # These expire before the pairs are submitted, so no pair can import from them.
        for index in range(0 if IS_CONTROL else PAIR_COUNT):
            await asyncio.to_thread(cluster.sleep_slots, 1)
            await submit_state(cluster, client, f"job {index}", int(cluster.get_slot()), None)
        end_slot = cluster.load_network().parameters.get_retention_end_slot(int(cluster.get_slot()))
        require(end_slot < start_slot + PAIR_DELAY_SLOTS, "the first submissions were too slow")
        await asyncio.to_thread(cluster.sleep_until, start_slot + ORIGIN_DELAY_SLOTS)
        for index in range(PAIR_COUNT):
            await asyncio.to_thread(cluster.sleep_slots, 1)
            origins.append(
                await submit_state(cluster, client, f"empty {index}", int(cluster.get_slot()), None)
            )
        await asyncio.to_thread(cluster.sleep_until, start_slot + PAIR_DELAY_SLOTS)
        first_slot = int(cluster.get_slot())
        for index, origin in enumerate(origins):
            await asyncio.to_thread(cluster.sleep_slots, 1)
            slot = int(cluster.get_slot())
            exporter = await submit_state(cluster, client, f"job {index}", slot, origin)
            importer = await submit_state(cluster, client, f"empty {index}", slot, exporter)
            pairs.append((exporter.package_hash, importer.package_hash))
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


def test_follow_order_with_two_expired_states(cluster):
    cluster.start(slot_ms=300, retention_slots=RETENTION_SLOTS)
    first_slot, pairs, python_order = asyncio.run(submit_pairs(cluster))
    check_order(cluster, pairs, python_order, "--from-slot", first_slot, timeout_secs=8)
