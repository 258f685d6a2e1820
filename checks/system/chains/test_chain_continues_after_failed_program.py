"""A chain confirms the descendants of a block whose program failed, on a state of zeros.

In the control, the program of the second block succeeds.
"""

import asyncio

import coreguard

from support import IS_CONTROL, get_program_path, require
from support.builders import create_client, load_builder_key


async def submit_chain(cluster):
    """Returns the confirmed receipts, and the segment that the third block has imported."""
    publish = coreguard.Program(get_program_path("publish").read_bytes(), export_count=1)
    panic = coreguard.Program(get_program_path("mistakes").read_bytes(), 1, payload=b"index")
    key, receipts = load_builder_key(cluster), []
    async with (
        create_client(cluster) as client,
        coreguard.ChainSubmitter(client, key, 0) as chain,
    ):
        try:
            pending_blocks = [
                await chain.submit_block(b"state", program=program, parent_imports=indices)
                for program, indices in [
                    (publish, []),
                    (publish if IS_CONTROL else panic, [0]),
                    (publish, [0]),
                ]
            ]
            for pending in pending_blocks:
                receipts.append(await pending)
        except coreguard.CoreguardError as error:
            require(receipts and not IS_CONTROL, f"the chain failed: {error!r}")
            return receipts, None
        return receipts, (await client.fetch_bundle(receipts[2].guarantee)).imports[0].data


def test_chain_continues_after_failed_program(cluster):
    cluster.start()
    receipts, segment = asyncio.run(submit_chain(cluster))
    successes = [receipt.report.is_successful for receipt in receipts]
    assert segment is None or any(segment), f"block 2 is confirmed on zeros; successes: {successes}"
