"""After a shared clock jump, four of six validators restart without `state/running-time`. The other
two keep running, and their times show the jump. No validator may delete the overtaken package.
In the control the four keep the file.
"""

import time

from support import IS_CONTROL
from support.clock_jump import overtake_package
from support.shard_probe import list_unserved


def test_lost_running_times_outvote_jump(cluster):
    path = overtake_package(cluster)
    nodes, reports = cluster.nodes, [cluster.read_report(path)]
    for node in nodes[:4]:
        node.stop()
        if not IS_CONTROL:
            (node.data_directory / "state/running-time").unlink()
    cluster.start_nodes(nodes[:4])
    time.sleep(25)
    numbers = [node.number for node in nodes if list_unserved(cluster, node, reports)]
    assert not numbers, f"validators without their shard: {numbers}"
