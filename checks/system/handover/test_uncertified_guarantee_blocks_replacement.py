"""Two guarantors distribute a guarantee to all six validators and shards to two, and then crash.

One validator is replaced, and stopped once `status` permits it. A second replacement must then take
effect too. In the control, no such guarantee exists.
"""

import asyncio
import signal

import coreguard_7ca1b54f as old_client

from support import IS_CONTROL, require, wait_until
from support.mocks import MockGuarantors


async def distribute_partially(cluster, signers, shard_holders, slot):
    async with MockGuarantors(cluster, signers) as mocks:
        await asyncio.to_thread(cluster.sleep_until, slot + 1)
        key = old_client.load_key(cluster.directory / "builder-0.key")
        package = old_client.build_package(mocks.network, key, 0, b"12345678", anchor_slot=slot)
        refinement = old_client.Refinement((8).to_bytes(4, "little"), 514, [b"12345678"])
        guarantee = mocks.sign_guarantee(package, refinement, shard_holders=shard_holders)
        if not IS_CONTROL:
            await mocks.distribute_guarantee(guarantee)
        await asyncio.sleep(3)


def test_uncertified_guarantee_blocks_replacement(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=10, horizon_epochs=3)
    slot = 20
    signers = cluster.get_guarantors(0, slot)[:2]
    others = [node for node in cluster.nodes if node not in signers]
    cluster.sleep_until(slot - 6)
    for node in signers:
        node.stop(signal.SIGTERM)
    asyncio.run(distribute_partially(cluster, signers, others[:2], slot))
    cluster.start_nodes(signers)
    cluster.submit_file(cluster.create_file(1000)).require_success()

    def count_replaced():
        status = cluster.get_status()
        return sum(
            len(status[f"replaced_{name}"]) for name in ("still_needed", "may_stop", "unreachable")
        )

    predecessor = cluster.replace_validator(cluster.nodes.index(others[2]))
    require(
        wait_until(lambda: cluster.get_status()["replaced_may_stop"], 90, 1),
        "the first handover did not end",
    )
    predecessor.stop(signal.SIGTERM)
    cluster.sleep_slots(50)
    print("incomplete_validators:", cluster.get_status()["incomplete_validators"])
    print(
        "unrecoverable shards:", [node.get_metric("unrecoverable_shards") for node in cluster.nodes]
    )

    cluster.replace_validator(cluster.nodes.index(others[3]))
    if wait_until(lambda: count_replaced() == 2, 70, 1):
        print("the second replacement took effect")
        return
    lines = (cluster.directory / "authority.log").read_text().splitlines()
    lines = [line for line in lines if "deferred" in line]
    require(lines, "the authority did not log a deferral")
    raise AssertionError(
        f"the second replacement has no effect after 14 epochs, with a horizon of 3: {lines[-1][:300]}"
    )
