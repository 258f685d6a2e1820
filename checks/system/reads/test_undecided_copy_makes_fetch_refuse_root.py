"""`fetch --segments-root` must read a certified package, although an undecided one has its root.

A builder publishes a file again before it expires, while four of 12 validators are cut off.
In the control, the second package has other data.
"""

import asyncio
import os

import coreguard

from support import IS_CONTROL, builders, require
from support.lottery import start_partition


async def submit_in_partition(cluster, slot, data):
    """Returns once a package is guaranteed that only four validators can hold."""
    guarantors, key = cluster.get_guarantors(0, slot), builders.load_builder_key(cluster)
    async with builders.create_client(cluster) as client:
        await client.sync_clock()
        await asyncio.sleep(cluster.get_delay_until(slot))
        package = coreguard.build_package(client.network, key, 0, data, anchor_slot=slot)
        others = [node for node in cluster.nodes if node not in guarantors]
        start_partition([*guarantors, others[0]], others[1:])
        guaranteed = asyncio.Event()
        submission = asyncio.create_task(
            client.submit_package(package, on_guarantee=lambda _: guaranteed.set())
        )
        await asyncio.wait_for(guaranteed.wait(), 10)
        submission.cancel()


def test_undecided_copy_makes_fetch_refuse_root(cluster):
    cluster.start(validator_count=12, retention_slots=30, rotation_slots=5)
    path = cluster.create_file(100)
    fields = cluster.submit_file(path).fields
    root = fields["segments_root"]
    data = os.urandom(100) if IS_CONTROL else path.read_bytes()
    asyncio.run(submit_in_partition(cluster, cluster.get_next_rotation(8), data))

    print("retention_end_slot", fields["retention_end_slot"])
    errors, end_slot = [], fields["retention_end_slot"] + 4
    while cluster.get_slot() < end_slot:
        for kind in ("file", "segments"):
            arguments = ["fetch", kind, "--segments-root", root, "--output", "output"]
            result = cluster.run_client(*arguments, timeout_secs=30)
            print(f"{cluster.get_slot():.1f}", kind, result.status, result.last_error)
            errors += [result.last_error] if result.status != 0 else []
        cluster.sleep_slots(1)
    require(cluster.fetch_file(path)[0], "the certified package is not readable by its receipt")
    assert not errors, f"{len(errors)} reads fail: {errors[0]}"
