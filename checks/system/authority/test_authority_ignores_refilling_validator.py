"""The authority makes a second replacement that leaves less than a complete quorum, because it does
not ask an original validator whether it has its shards. In the control that validator is down
instead of refilling its disk.
"""

import shutil

from support import IS_CONTROL, require, wait_until

SLOW_REPAIR = "repair_mbit = 1"


def start_successor(cluster, index):
    cluster.nodes[index] = cluster.create_node()
    cluster.nodes[index].write_config(SLOW_REPAIR)
    cluster.nodes[index].start()
    cluster.write_desired_state()


def test_authority_ignores_refilling_validator(cluster):
    cluster.start(
        validator_count=9, slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2
    )
    for core in [0, 1, 2, 0]:
        require(cluster.submit_file(cluster.create_file(5_000_000), core=core).fields, "no receipt")
    node = cluster.nodes[0]
    node.stop()
    if not IS_CONTROL:
        shutil.rmtree(node.data_directory)
        node.write_config(SLOW_REPAIR)
        cluster.start_nodes([node])

    def count_replaced():
        return len(cluster.get_status("--samples", 0)["replaced_still_needed"])

    start_successor(cluster, 7)
    start_successor(cluster, 8)
    require(wait_until(count_replaced, 40), "the first replacement was not made")
    is_replaced = wait_until(lambda: count_replaced() == 2, 20)
    status = cluster.get_status("--samples", 0)
    indices = sorted(status["incomplete_validators"] + status["unreachable_validators"])
    require(0 in indices and 7 in indices, f"only {indices} are incomplete")
    assert not is_replaced, f"{indices} of 9 are incomplete or down, and the quorum is 7"
