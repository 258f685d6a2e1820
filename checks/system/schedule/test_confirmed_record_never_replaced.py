"""As `test_split_schedule_never_repaired`, but the validators run for 10 slots with the first
record before five of them are restored. In the control validator 0 is restored too.
"""

from support import IS_CONTROL, require
from support.split_records import (
    restore_disks,
    save_disks,
    sign_records,
    stop_authority,
    stop_nodes,
)


def test_confirmed_record_never_replaced(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=4)
    node, *others = cluster.nodes
    stop_authority(cluster)
    stop_nodes(cluster.nodes)
    save_disks(cluster.nodes, "backup")
    cluster.start_nodes(cluster.nodes)
    sign_records(cluster, 4_000, "lost.records")
    cluster.sleep_slots(10)
    stop_nodes(cluster.nodes)
    restore_disks(cluster.nodes if IS_CONTROL else others, "backup")
    for each in others:
        each.start()
    cluster.sleep_slots(10)
    sign_records(cluster, 100, "new.records")

    node.start()
    for _ in range(60):
        cluster.sleep_slots(1)
        if node.process.poll() is not None:
            print(f"validator 0 exited with status {node.process.returncode}; restarting it")
            node.start()
    remaining_secs = node.get_metric("schedule_remaining_seconds")
    require(remaining_secs, "validator 0 has no schedule")
    logs = [(each.directory / "node.log").read_text() for each in cluster.nodes]
    print(f"logs with a warning: {sum('different schedule record' in log for log in logs)}")
    print(f"validator 0 is ready: {node.is_ready()}")
    others[0].stop()
    paths = [cluster.create_file(1000) for _ in range(3)]
    statuses = [cluster.submit_file(path, "--timeout-secs", 5).status for path in paths]
    summary = f"validator 0 has {remaining_secs} s of records; submit exits with {statuses}"
    assert remaining_secs <= 1000 and 0 in statuses, summary
