"""A chain stops when its rollup is moved off its home core, although its fallback core is authorized.

In the control, the rollup loses a fallback core instead.
"""

import asyncio

import coreguard

from support import IS_CONTROL, builders, example_rollup

END_SLOT = 70


async def run_chain(cluster):
    """Returns the error that stopped the chain before `END_SLOT`, or None."""
    key = builders.load_builder_key(cluster)
    async with (
        builders.create_client(cluster) as client,
        coreguard.ChainSubmitter(client, key, 0, fallback_cores=[1, 2]) as chain,
    ):
        try:
            while cluster.get_slot() < END_SLOT:
                index = chain.next_index
                await (
                    await chain.submit_block(index.to_bytes(8), parent_imports=[0] if index else [])
                )
                await asyncio.sleep(0.5)
        except coreguard.CoreguardError as error:
            return error


def test_revoked_home_core_stops_chain(cluster):
    cluster.start(validator_count=9, slot_ms=500, epoch_slots=20, horizon_epochs=1)
    revoked_core = 2 if IS_CONTROL else 0
    authorizer_hash = cluster.publish_file("block", core=revoked_core).fields["authorizer_hash"]
    cores = [core for core in range(3) if core != revoked_core]
    example_rollup.replace_rollups(
        cluster, [f"cores = {cores}"], f'revoked = ["{authorizer_hash}"]\n'
    )
    error = asyncio.run(run_chain(cluster))
    assert error is None, f"cores {cores} are authorized, but: {error!r}"
