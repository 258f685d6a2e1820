"""A chain stops on a fallback core whose quota is below its blocks, although another one admits them.

Two guarantors of the home core are down for one rotation. In the control, no core has a quota.
"""

import asyncio
import os

import coreguard

from support import IS_CONTROL, builders, example_rollup

FAULT_SLOT = 62


async def run_chain(cluster):
    """Returns the error that stopped the chain, or None."""
    key = builders.load_builder_key(cluster)
    async with (
        builders.create_client(cluster) as client,
        coreguard.ChainSubmitter(client, key, 0, fallback_cores=[1, 2]) as chain,
    ):
        try:
            for index in range(20):
                if index == 4:
                    guarantors = cluster.nodes[0].call_rpc("coreguard_guarantors", 0)["result"]
                    for guarantor in guarantors[:2]:
                        cluster.nodes[guarantor["index"]].stop()
                indices = [0] if index else []
                await (await chain.submit_block(os.urandom(300_000), parent_imports=indices))
                await asyncio.sleep(0.5)
        except coreguard.CoreguardError as error:
            return error


def test_small_fallback_quota_stops_chain(cluster):
    cluster.start(
        validator_count=9, slot_ms=500, epoch_slots=20, rotation_slots=20, horizon_epochs=1
    )
    quota = "" if IS_CONTROL else "quota = { bytes_per_slot = 200000 }"
    example_rollup.replace_rollups(cluster, ["cores = [0, 2]", f"cores = [1]\n{quota}"])
    cluster.sleep_until(FAULT_SLOT)
    error = asyncio.run(run_chain(cluster))
    assert error is None, repr(error)
