"""A follower of one core takes a package's own child on another core for its exporter.

Four packages of one slot export Z on core 1, A and Z on core 0, and A on core 1. Each imports from
the previous one, the last by package hash. In the control the last exports B.
"""

import asyncio

import coreguard

from support import IS_CONTROL
from support.follow_order import check_order

CHAIN_COUNT = 16
STEPS = [(1, "Z"), (0, "A"), (0, "Z"), (1, "B" if IS_CONTROL else "A")]


async def submit_chains(cluster):
    """Returns the hashes of each chain's packages of core 0, and Python's order."""
    network = coreguard.Network.load(cluster.network_path)
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    pairs = []
    async with coreguard.Client(network) as client:
        for chain_index in range(CHAIN_COUNT):
            slot, imports, hashes = int(cluster.get_slot()), [], []
            for core, state in STEPS:
                data = f"{state} {chain_index}".encode()
                package = coreguard.build_package(
                    network, key, core, data, imports=imports, anchor_slot=slot
                )
                report = (await client.submit_package(package)).report
                hashes.append(package.hash)
                is_by_package = len(hashes) == 3
                source = package.hash if is_by_package else report.segments_root
                imports = [coreguard.Import(source, 0, is_by_package)]
            pairs.append(hashes[1:3])
            await asyncio.to_thread(cluster.sleep_slots, 2)
        follower = client.follow_packages(coreguard.Cursor.create(network, [0]))
        async with asyncio.timeout(60):
            guarantees = [await anext(follower) for _ in range(2 * CHAIN_COUNT)]
    return pairs, [each.report.package_hash for each in guarantees]


def test_descendant_counts_as_earlier_exporter(cluster):
    cluster.start(slot_ms=500)
    pairs, python_order = asyncio.run(submit_chains(cluster))
    check_order(cluster, pairs, python_order, timeout_secs=10)
