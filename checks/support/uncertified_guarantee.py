"""A replacement after two guarantors have distributed shards to only two validators."""

import asyncio
import signal
from contextlib import nullcontext

import coreguard_7ca1b54f as old_client

from . import IS_CONTROL, require, wait_until
from .liar import run_liar
from .mocks import MockGuarantors

CHECK_SHARDS_KIND = 232


async def distribute_partially(cluster, signers, shard_holders, slot):
    async with MockGuarantors(cluster, signers) as mocks:
        await asyncio.to_thread(cluster.sleep_until, slot + 1)
        key = old_client.load_key(cluster.directory / "builder-0.key")
        package = old_client.build_package(mocks.network, key, 0, b"12345678", anchor_slot=slot)
        refinement = old_client.Refinement((8).to_bytes(4, "little"), 514, [b"12345678"])
        guarantee = mocks.sign_guarantee(package, refinement, shard_holders=shard_holders)
        await mocks.distribute_guarantee(guarantee)
        await asyncio.sleep(3)


async def claim_all_shards(liar, stream, request):
    return [request[:1] + b"\1" * request[0]]


def check_release(cluster, is_lying):
    """Asserts that a replaced validator may stop, while one guarantor is down or `is_lying`."""
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=10, horizon_epochs=3)
    slot, has_liar = 20, is_lying and not IS_CONTROL
    signers = cluster.get_guarantors(0, slot)[:2]
    others = [node for node in cluster.nodes if node not in signers]
    cluster.sleep_until(slot - 6)
    for node in signers:
        node.stop(signal.SIGTERM)
    asyncio.run(distribute_partially(cluster, signers, others[:2], slot))
    cluster.start_nodes(signers if IS_CONTROL or has_liar else signers[:1])
    require(cluster.submit_file(cluster.create_file(1000)).status == 0, "no receipt")

    handlers = {CHECK_SHARDS_KIND: claim_all_shards}
    with run_liar(cluster, signers[1], handlers) if has_liar else nullcontext():
        index = cluster.nodes.index(others[2])
        cluster.replace_validator(index)
        cluster.wait_until_ready([cluster.nodes[index]])
        wait_until(lambda: cluster.get_status()["replaced_may_stop"], 75, 1)
        status = cluster.get_status()
    replaced = {name: len(value) for name, value in status.items() if name.startswith("replaced_")}
    require(sum(replaced.values()) == 1, f"the replacement had no effect: {replaced}")
    missing_count = cluster.nodes[index].get_metric("missing_shards")
    assert status["replaced_may_stop"], f"{replaced}, missing shards: {missing_count}"
