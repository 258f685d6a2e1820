"""Repair certifies a package after its slot has settled. Two of the three validators that missed it
then lose their disks, one after the other. The network is 200,000 slots old.

All must have their shards within 80 slots, or be in `incomplete_validators`. In the control they keep
their disks.
"""

import shutil

from support import IS_CONTROL, require, require_within, wait_until
from support.split_report import create_split_report


def test_complete_without_late_certificate(cluster):
    cluster.start(slot_ms=500, horizon_epochs=360, age_secs=100_000)

    def wait_until_complete():
        is_complete = wait_until(lambda: not cluster.get_status()["incomplete_validators"], 60, 1)
        require(is_complete, "the validators stay incomplete")

    wait_until_complete()
    _, holders = create_split_report(cluster, is_disk_detached=False)
    for node in [node for node in cluster.nodes if node not in holders][:2]:
        node.stop()
        if not IS_CONTROL:
            shutil.rmtree(node.data_directory)
        cluster.start_nodes([node])
        wait_until_complete()
    arguments = ["list", "--core", 0, "--from-slot", int(cluster.get_slot()) - 500]
    [package] = cluster.run_client(*arguments).fields["packages"]
    # No validator assures a pending entry, which the ledger lists again after up to 16 blocks.
    arguments = ["receipt", "--package", package["package_hash"]]
    require_within(lambda: cluster.run_client(*arguments).status == 0, 25, "it has a receipt")
    first_slot = cluster.get_slot()
    while cluster.get_slot() < first_slot + 80:
        status = cluster.get_status()
        fields = {
            name: status[name] for name in ("live_count", "fewest_holders", "incomplete_validators")
        }
        if status["fewest_holders"] == 6:
            print(f"{cluster.get_slot() - first_slot:.0f} slots after the receipt: {fields}")
            return
        cluster.sleep_slots(4)
    require(status["fewest_holders"], "status sampled no package")
    assert status["incomplete_validators"], f"80 slots after the receipt: {fields}"
