"""A package with a receipt never enters the final order, with only two faulty validators of nine.

Those two fill their group's quota on two briefly partitioned validators, which later refuse to
repair the package. They assure the package, and stop before the next block. In the control, they
leave the quota unused.
"""

import asyncio
import signal

import coreguard_7ca1b54f as old_client

from support import IS_CONTROL, require
from support.lottery import end_partition, start_partition
from support.mocks import MockGuarantors

REPORT_COUNT = 60


async def fill_group_quota(cluster, signers, targets, slot):
    async with MockGuarantors(cluster, signers) as mocks:
        key, mocks.real_nodes = old_client.load_key(cluster.directory / "builder-0.key"), targets
        await asyncio.to_thread(cluster.sleep_until, slot + 0.2)
        for index in range(0 if IS_CONTROL else REPORT_COUNT):
            data = index.to_bytes(8)
            package = old_client.build_package(mocks.network, key, 0, data, anchor_slot=slot)
            refinement = old_client.Refinement((8).to_bytes(4, "little"), 514, [data])
            await mocks.distribute_guarantee(mocks.sign_guarantee(package, refinement))
        await asyncio.sleep(2)


def test_unoffered_receipt_stays_out_of_final_order(cluster):
    settings = "packages_per_slot = 1\nblock_ms = 3000\n"
    cluster.start(validator_count=9, slot_ms=3000, state_header=settings)
    slot = cluster.get_next_rotation(2)
    guarantors = cluster.get_guarantors(0, slot)
    signers, targets = (
        guarantors[:2],
        [node for node in cluster.nodes if node not in guarantors][:2],
    )
    cluster.sleep_until(slot - 1)
    for node in signers:
        node.stop(signal.SIGTERM)
    others = [node for node in cluster.nodes if node not in signers + targets]
    start_partition(targets, others)
    asyncio.run(fill_group_quota(cluster, signers, targets, slot))
    start_partition(targets, signers)
    cluster.start_nodes(signers)
    cluster.sleep_until(int(cluster.get_slot()) + 1.2)
    fields = cluster.publish_file("block", byte_count=100).fields
    for node in signers:
        node.stop()
    end_partition()
    require(fields["anchor_slot"] < slot + 9, f"the rotation ended: {fields['anchor_slot']}")

    cluster.sleep_until(slot + 22)
    later_hash = cluster.publish_file("later", timeout_secs=60).fields["package_hash"]
    result = cluster.run_client("follow", "--core", 0, "--final", timeout_secs=30)
    require(later_hash in result.stdout, f"the ledger is halted: {result.last_error}")
    proof = cluster.run_client(
        "proof", "--receipt", "block.receipt", "--output", "proof", timeout_secs=10
    )
    assert fields["package_hash"] in result.stdout, (
        f"a receipt with {fields['assurance_count']} assurances is not in the final order after"
        f" {cluster.get_slot() - fields['anchor_slot']:.0f} slots; `proof`: exit {proof.status}"
    )
