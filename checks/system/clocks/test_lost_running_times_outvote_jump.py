"""After a shared clock jump, four of six validators restart without `state/running-time`. The other
two keep running, and their times show the jump. No validator may delete the overtaken package.
In the control the four keep the file.
"""

import time

from support import IS_CONTROL, require
from support.shard_probe import list_unserved

JUMP_SECS = 1_000


def test_lost_running_times_outvote_jump(cluster):
    cluster.start(slot_ms=400, retention_slots=600, has_fake_clocks=True)
    path, nodes = cluster.create_file(100_000), cluster.nodes
    require(cluster.submit_file(path).status == 0, "the submission failed")
    reports = [cluster.read_report(path)]
    cluster.sleep_slots(30)
    for node in nodes:
        node.set_clock_offset(JUMP_SECS)
    time.sleep(10)
    for node in nodes[:4]:
        node.stop()
        if not IS_CONTROL:
            (node.data_directory / "state/running-time").unlink()
    cluster.start_nodes(nodes[:4])
    time.sleep(25)
    numbers = [node.number for node in nodes if list_unserved(cluster, node, reports)]
    assert not numbers, f"validators without their shard: {numbers}"
