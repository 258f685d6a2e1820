"""One start with another network's file erases a confirmed block from a chain's journal.

The chain then confirms other content at that index. The control omits that start.
"""

import asyncio

import coreguard

from support import IS_CONTROL, builders, require
from support.cluster import Cluster


async def submit_block(cluster, network_path, data):
    """Opens the chain at block 0, and returns the receipt of `data` or the error."""
    key, path = builders.load_builder_key(cluster), cluster.directory / "chain.journal"
    async with (
        coreguard.Client(coreguard.Network.load(network_path)) as client,
        coreguard.ChainSubmitter(client, key, 0, journal_path=path) as chain,
    ):
        try:
            result = await (await chain.submit_block(data, timeout_secs=30))
        except (coreguard.CoreguardError, ValueError) as error:
            result = error
    print(f"{network_path}: {data}: {result!r:.200}\n{path.read_text()}")
    return result


def test_wrong_network_erases_chain_journal(cluster):
    (cluster.directory / "other").mkdir()
    other = Cluster(cluster.directory / "other")
    other.node_count, other.processes = 10, cluster.processes
    other.start(slot_ms=500)
    cluster.start(slot_ms=500)
    receipt = asyncio.run(submit_block(cluster, cluster.network_path, b"first content"))
    require(isinstance(receipt, coreguard.Receipt), f"block 0 failed: {receipt!r}")
    cluster.sleep_slots(30)
    if not IS_CONTROL:
        asyncio.run(submit_block(cluster, other.network_path, b"first content"))
    result = asyncio.run(submit_block(cluster, cluster.network_path, b"second content"))
    assert not isinstance(result, coreguard.Receipt), "two contents are confirmed as block 0"
