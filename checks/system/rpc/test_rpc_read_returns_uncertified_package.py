"""JSON-RPC returns the segments of a package that then expires, and nothing in the reply warns of it.

The package's three guarantors are cut off from the other validators, and the builder stops until
the signing window has ended. In the control, nobody is cut off.
"""

import asyncio
from base64 import b64decode, b64encode

import coreguard
import pytest

from support import IS_CONTROL, builders, require
from support.lottery import start_partition

DATA = b"pay Alice"


async def submit_and_read(cluster, slot):
    """Returns the reply to the read, and the result of the submission."""
    guarantors, key = cluster.get_guarantors(0, slot), builders.load_builder_key(cluster)
    async with builders.create_client(cluster) as client:
        await client.sync_clock()
        package = coreguard.build_package(client.network, key, 0, DATA, anchor_slot=slot)
        if not IS_CONTROL:
            others = [node for node in cluster.nodes if node not in guarantors]
            start_partition(guarantors, others)
        guaranteed = asyncio.Event()
        submission = asyncio.create_task(
            client.submit_package(package, on_guarantee=lambda _: guaranteed.set())
        )
        await asyncio.wait_for(submission if IS_CONTROL else guaranteed.wait(), 10)
        params = [b64encode(package.hash).decode(), [0]]
        reply = guarantors[0].call_rpc("fetchWorkPackageSegments", *params, timeout_secs=20)
        submission.cancel()
        await asyncio.sleep(cluster.get_delay_until(slot + 15))
        try:
            return reply, await client.submit_package(package)
        except coreguard.ExpiredError as error:
            return reply, error


@pytest.mark.ci
def test_rpc_read_returns_uncertified_package(cluster):
    cluster.start(validator_count=12, slot_ms=1000)
    cluster.sleep_until(slot := cluster.get_next_rotation())
    reply, result = asyncio.run(submit_and_read(cluster, slot))
    is_certified = isinstance(result, coreguard.Receipt)
    require(is_certified == IS_CONTROL, f"the submission's result is {result!r:.100}")
    data = b64decode(reply["result"][0]).rstrip(b"\0") if "result" in reply else None
    assert data == (DATA if is_certified else None), (
        f"RPC returned {data}; the result is {result!r}"
    )
