"""A chain can neither certify nor replace a block above its quota, even after that has expired.

In the control, the block is `Rejected` instead, because it imports a segment that does not exist.
"""

import asyncio

import coreguard

from support import IS_CONTROL, builders, require


async def submit_block(cluster, data, imports=()):
    """Opens the chain at block 0, and returns the receipt of `data` or the error."""
    key, path = builders.load_builder_key(cluster), cluster.directory / "chain.journal"
    async with (
        builders.create_client(cluster) as client,
        coreguard.ChainSubmitter(client, key, 0, journal_path=path) as chain,
    ):
        try:
            return await (await chain.submit_block(data, imports=imports, timeout_secs=40))
        except (coreguard.CoreguardError, ValueError) as error:
            print(f"{len(data)} bytes: {error!r}")
            return error


def test_refused_block_is_never_replaceable(cluster):
    cluster.start(slot_ms=500, rollup_settings="quota = { bytes_per_slot = 200000 }\n")
    root = bytes.fromhex(cluster.publish_file("parent", byte_count=100).fields["segments_root"][2:])
    invalid_block = (b"block", [(root, 1)]) if IS_CONTROL else (bytes(300_000),)
    for _ in range(2):
        result = asyncio.run(submit_block(cluster, *invalid_block))
        require(isinstance(result, coreguard.CoreguardError), "the invalid block has a receipt")
        # The ledger proves expiry about 9 slots after the signing window of 12.
        cluster.sleep_slots(40)
    result = asyncio.run(submit_block(cluster, b"smaller block"))
    assert isinstance(result, coreguard.Receipt), f"40 slots after the last anchor: {result!r}"
