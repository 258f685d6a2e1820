"""The authority signs a replacement that leaves a package with fewer holders than a quorum.

One of six validators refills its disk, and the operator replaces another. No earlier handover is
running. In the control, the first validator keeps its disk.
"""

import shutil

from support import IS_CONTROL, require, wait_until
from support.load import certify_files

SLOW_REPAIR = "repair_mbit = 1"


def test_first_replacement_ignores_holders(cluster):
    cluster.start(slot_ms=1000, epoch_slots=5, rotation_slots=5, horizon_epochs=3)
    certify_files(cluster, 4, 8_000_000)
    cluster.sleep_slots(5)
    node = cluster.nodes[0]
    node.stop()
    if not IS_CONTROL:
        shutil.rmtree(node.data_directory)
    node.write_config(SLOW_REPAIR)
    cluster.start_nodes([node])
    require(IS_CONTROL or not cluster.is_reported_complete(0), "validator 0 is already complete")

    cluster.replace_validator(5, SLOW_REPAIR)
    is_replaced = wait_until(
        lambda: cluster.get_status("--samples", 0)["replaced_still_needed"], 45, 1
    )
    require(is_replaced or not IS_CONTROL, "the replacement was not made")
    status = cluster.get_status_fields("fewest_holders", "quorum", "incomplete_validators")
    assert status["fewest_holders"] >= status["quorum"], status
