"""After a rollback of most disks, the ledger forks, and the branches have different final records.
A validator must report that, and none may change its records by itself. The operator then follows
"A fork of the ledger" in the operator guide, after which the authority must sign further records
and the repaired validators must count towards a quorum.
"""

import shutil

import pytest

from support import require, wait_until
from support.split_records import (
    restore_disks,
    save_disks,
    sign_records,
    stop_authority,
    stop_nodes,
)


def has_kept_records(node):
    return 50 < (node.get_metric("schedule_remaining_seconds") or 0) < 1_000


@pytest.mark.parametrize("dropped_count", [1, 3])
def test_fork_is_never_repaired(cluster, dropped_count):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=4)
    nodes, dropped_nodes = cluster.nodes, cluster.nodes[:dropped_count]
    stop_authority(cluster)
    stop_nodes(nodes)
    save_disks(nodes, "common")
    cluster.start_nodes(nodes)
    sign_records(cluster, 4_000, "lost.records")
    cluster.sleep_slots(4)
    stop_nodes(nodes)
    save_disks(dropped_nodes, "dropped")
    restore_disks(nodes, "common")
    cluster.start_nodes(nodes)
    sign_records(cluster, 100, "kept.records")
    cluster.sleep_slots(10)
    stop_nodes(dropped_nodes)
    restore_disks(dropped_nodes, "dropped")
    cluster.start_nodes(dropped_nodes, lambda node: node.is_listening())

    def is_reported():
        return any(node.get_metric("ledger_conflict_height") for node in nodes)

    assert wait_until(is_reported, 60), "no validator reports the fork"
    assert [has_kept_records(node) for node in nodes] == [n not in dropped_nodes for n in nodes]

    stop_nodes(dropped_nodes)
    for node in dropped_nodes:
        shutil.rmtree(node.data_directory / "ledger")
        (node.data_directory / "logs/schedule").unlink()
    cluster.start_nodes(dropped_nodes)
    require(wait_until(lambda: all(map(has_kept_records, nodes)), 20), "the records still differ")
    sign_records(cluster, 160, "lost.records")
    nodes[5].stop()
    result = cluster.submit_file(cluster.create_file(1000), "--timeout-secs", 30)
    assert result.status == 0, result.last_error
