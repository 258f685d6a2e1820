"""Python raises `RejectedError` for a certified block, because an earlier block was rejected.

The earlier block imports a segment that does not exist. In the control, the segment exists. The
chain may stop before the later block is sent, so several chains run in turn.
"""

import asyncio

import coreguard

from support import IS_CONTROL, require
from support.builders import create_client, load_builder_key

CHAIN_COUNT = 15


async def list_false_rejections(cluster):
    """Returns the error of each block that is certified and has raised `RejectedError`."""
    key, errors = load_builder_key(cluster), {}
    root = cluster.submit_file(cluster.create_file(100)).fields["segments_root"]
    imports = [(bytes.fromhex(root[2:]), 0 if IS_CONTROL else 1)]
    async with create_client(cluster) as client:
        for index in range(CHAIN_COUNT):
            data = b"pay Alice %d" % index
            async with coreguard.ChainSubmitter(client, key, 0) as chain:
                pending_blocks = await asyncio.gather(
                    chain.submit_block(b"earlier than " + data, imports=imports),
                    chain.submit_block(data),
                    return_exceptions=True,
                )
                if any(isinstance(each, coreguard.CoreguardError) for each in pending_blocks):
                    continue
                results = await asyncio.gather(*pending_blocks, return_exceptions=True)
            require(
                IS_CONTROL or isinstance(results[0], Exception), "the invalid block is certified"
            )
            if isinstance(results[1], coreguard.RejectedError):
                errors[data] = results[1]
        await asyncio.sleep(3)
        packages = [each for each in await client.list_packages(0) if each.is_certified]
        files = [await client.fetch_file(each.guarantee) for each in packages]
        return [error for data, error in errors.items() if data in files]


def test_certified_block_raises_rejected(cluster):
    cluster.start()
    errors = asyncio.run(list_false_rejections(cluster))
    assert not errors, f"{len(errors)} of {CHAIN_COUNT} certified blocks raised {errors[0]!r}"
