"""Followers return an importer before its exporter if both export an unchanged state."""

import asyncio

import coreguard

from support import IS_CONTROL
from support.follow_order import check_order

PAIR_COUNT = 14


async def submit_pairs(cluster):
    """Returns the hashes of each exporter and its importer, and the Python follower's order."""
    network = coreguard.Network.load(cluster.network_path)
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    async with coreguard.Client(network) as client:

        async def submit_state(number, slot, imports):
            state = f"state {number if IS_CONTROL else 0}".encode()
            package = coreguard.build_package(
                network, key, 0, state, imports=imports, anchor_slot=slot
            )
            return (await client.submit_package(package)).report

        pairs, importer = [], await submit_state(0, int(cluster.get_slot()), [])
        for index in range(PAIR_COUNT):
            await asyncio.sleep(cluster.slot_ms / 1000)
            slot = int(cluster.get_slot())
            exporter = await submit_state(2 * index + 1, slot, [(importer.segments_root, 0)])
            importer = await submit_state(2 * index + 2, slot, [(exporter.package_hash, 0, True)])
            pairs.append((exporter.package_hash, importer.package_hash))
        follower = client.follow_packages(coreguard.Cursor.create(network, [0]))
        async with asyncio.timeout(30):
            guarantees = [await anext(follower) for _ in range(2 * PAIR_COUNT + 1)]
        return pairs, [each.report.package_hash for each in guarantees]


def test_follow_order_with_equal_roots(cluster):
    cluster.start()
    pairs, python_order = asyncio.run(submit_pairs(cluster))
    check_order(cluster, pairs, python_order, timeout_secs=6)
