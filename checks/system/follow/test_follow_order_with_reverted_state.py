"""Followers return an importer before its only exporter if it restores an earlier state."""

import asyncio

import coreguard

from support import IS_CONTROL
from support.follow_order import check_order, submit_state

PAIR_COUNT = 14


async def submit_pairs(cluster):
    """Returns the hashes of each exporter and its importer, and the Python follower's order."""
    network = coreguard.Network.load(cluster.network_path)
    async with coreguard.Client(network) as client:
        pairs, importer = (
            [],
            await submit_state(cluster, client, "empty queue", int(cluster.get_slot()), None),
        )
        for index in range(PAIR_COUNT):
            await asyncio.sleep(cluster.slot_ms / 1000)
            slot = int(cluster.get_slot())
            exporter = await submit_state(
                cluster, client, f"queue with job {index}", slot, importer
            )
            state = f"empty queue {index}" if IS_CONTROL else "empty queue"
            importer = await submit_state(cluster, client, state, slot, exporter)
            pairs.append((exporter.package_hash, importer.package_hash))
        follower = client.follow_packages(coreguard.Cursor.create(network, [0]))
        async with asyncio.timeout(30):
            guarantees = [await anext(follower) for _ in range(2 * PAIR_COUNT + 1)]
        return pairs, [each.report.package_hash for each in guarantees]


def test_follow_order_with_reverted_state(cluster):
    cluster.start()
    pairs, python_order = asyncio.run(submit_pairs(cluster))
    check_order(cluster, pairs, python_order, timeout_secs=6)
