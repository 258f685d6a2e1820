"""A validator that holds another record than its peers, from before the first block, keeps it for
good. In the control it has lost its schedule instead.
"""

from support import IS_CONTROL, require
from support.split_records import split_schedule


def test_split_schedule_never_repaired(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=4)
    node, *others = cluster.nodes
    split_schedule(cluster, 4_000, 100)
    if IS_CONTROL:
        (node.data_directory / "logs/schedule").unlink()
    cluster.start_nodes(others)

    node.start()
    for _ in range(60):
        cluster.sleep_slots(1)
        if node.process.poll() is not None:
            print(f"validator 0 exited with status {node.process.returncode}; restarting it")
            node.start()
    remaining_secs = node.get_metric("schedule_remaining_seconds")
    require(remaining_secs, "validator 0 has no schedule")
    others[0].stop()
    result = cluster.submit_file(cluster.create_file(1000), "--timeout-secs", 20)
    summary = f"validator 0 has {remaining_secs} s of records; submit exits with {result.status}"
    assert remaining_secs <= 1000 and result.status == 0, summary
