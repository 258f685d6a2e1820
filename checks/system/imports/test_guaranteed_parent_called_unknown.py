"""A package on another core imports by root from a guaranteed parent whose shards are in transfer.
It must get a receipt. In the control, it is submitted after the parent's receipt.
"""

import asyncio
import os
import time

import coreguard

from support import IS_CONTROL
from support.pipelining import start_cluster

PAIR_COUNT = 8


async def submit_pair(cluster):
    """Returns whether the importer's outcome was unknown."""
    network = coreguard.Network.load(cluster.network_path)
    key, slot = coreguard.load_key(cluster.directory / "builder-0.key"), int(cluster.get_slot())
    parent = coreguard.build_package(network, key, 0, os.urandom(12_000_000), anchor_slot=slot)
    async with coreguard.Client(network) as client:
        guarantees, is_unknown = asyncio.Queue(), False
        task = asyncio.create_task(
            client.submit_package(parent, on_guarantee=guarantees.put_nowait)
        )
        report = (await asyncio.wait_for(guarantees.get(), 60)).report
        if IS_CONTROL:
            await task
        imports, start = [coreguard.Import(report.segments_root, 0)], time.monotonic()
        try:
            await client.submit_package(
                coreguard.build_package(network, key, 1, b"next", imports=imports)
            )
        except coreguard.OutcomeUnknownError as error:
            print(f"after {time.monotonic() - start:.1f} s: {error}")
            is_unknown = True
        await task
    return is_unknown


def test_guaranteed_parent_called_unknown(cluster):
    start_cluster(cluster, validator_count=9, uplink_mbit=30)
    count = sum(asyncio.run(submit_pair(cluster)) for _ in range(PAIR_COUNT))
    assert count == 0, f"{count} of {PAIR_COUNT} importers got an unknown outcome"
