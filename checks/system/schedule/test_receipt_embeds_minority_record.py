"""Validator 0 holds a record that its five running peers contradict. Each receipt that `submit`
writes must pass `verify --records`. In the control validator 0 is restored with its peers.
"""

from support import IS_CONTROL, require
from support.split_records import (
    restore_disks,
    save_disks,
    sign_records,
    stop_authority,
    stop_nodes,
)


def test_receipt_embeds_minority_record(cluster):
    cluster.start(slot_ms=500, epoch_slots=20, rotation_slots=5, horizon_epochs=1)
    node, *others = cluster.nodes
    stop_authority(cluster)
    stop_nodes(cluster.nodes)
    save_disks(cluster.nodes, "backup")
    cluster.start_nodes(cluster.nodes)
    cluster.nodes[3] = cluster.create_node()
    cluster.write_desired_state()
    sign_records(cluster, 4_000, "lost.records")
    cluster.sleep_slots(8)
    cluster.nodes = [node, *others]
    stop_nodes(cluster.nodes)
    cluster.write_desired_state()
    restore_disks(cluster.nodes if IS_CONTROL else others, "backup")
    for each in others:
        each.start()
    cluster.sleep_slots(10)
    sign_records(cluster, 100, "new.records")
    node.start()
    cluster.sleep_until(65)

    results = []
    for _ in range(60):
        path = cluster.create_file(1000)
        if cluster.submit_file(path, "--timeout-secs", 2).status == 0:
            arguments = [f"{path}.receipt", "--records", "new.records"]
            results.append(cluster.run_client("verify", *arguments))
        cluster.sleep_slots(1)
    errors = [result.last_error for result in results if result.status != 0]
    require(len(errors) < len(results), f"no receipt verifies: {errors[:1]}")
    assert not errors, f"{len(results)} of 60 have a receipt, and {len(errors)} fail: {errors[:1]}"
