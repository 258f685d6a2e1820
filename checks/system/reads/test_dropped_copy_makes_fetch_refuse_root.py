"""`fetch --segments-root` must read a certified package, although a dropped one has the same root.

A builder publishes a file again before it expires, while the three guarantors are cut off, so the
second package expires without a receipt. In the control, the second package has other data.
"""

import asyncio
import os

import coreguard

from support import IS_CONTROL, builders, require
from support.lottery import end_partition, start_partition


async def submit_in_partition(cluster, slot, data):
    """Returns once the ledger has excluded a package that only its guarantors hold."""
    guarantors, key = cluster.get_guarantors(0, slot), builders.load_builder_key(cluster)
    async with builders.create_client(cluster) as client:
        await client.sync_clock()
        await asyncio.sleep(cluster.get_delay_until(slot))
        package = coreguard.build_package(client.network, key, 0, data, anchor_slot=slot)
        start_partition(guarantors, [node for node in cluster.nodes if node not in guarantors])
        guaranteed = asyncio.Event()
        submission = asyncio.create_task(
            client.submit_package(package, on_guarantee=lambda _: guaranteed.set())
        )
        await asyncio.wait_for(guaranteed.wait(), 10)
        submission.cancel()
        await asyncio.sleep(cluster.get_delay_until(slot + 15))
        end_partition()
        try:
            return await client.submit_package(package)
        except coreguard.ExpiredError as error:
            return error


def test_dropped_copy_makes_fetch_refuse_root(cluster):
    cluster.start(validator_count=9, retention_slots=60, rotation_slots=5)
    path = cluster.create_file(100)
    fields = cluster.submit_file(path).fields
    data = os.urandom(100) if IS_CONTROL else path.read_bytes()
    result = asyncio.run(submit_in_partition(cluster, cluster.get_next_rotation(18), data))
    require(isinstance(result, coreguard.ExpiredError), f"the result is {result!r:.100}")

    cluster.sleep_until(fields["retention_end_slot"] - 22)
    is_exact, result = cluster.fetch_file(path, "--segments-root", fields["segments_root"])
    require(cluster.fetch_file(path)[0], "the certified package is not readable by its receipt")
    assert is_exact, f"fetch exits with {result.status}: {result.last_error}"
