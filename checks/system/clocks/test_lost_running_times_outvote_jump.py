"""After a shared clock jump, four of six validators restart without their ledgers. The other
two keep running, and their ledgers show the jump. No validator may delete the overtaken package.
In the control the four keep them.
"""

import shutil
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
            shutil.rmtree(node.data_directory / "ledger")
    cluster.start_nodes(nodes[:4])
    time.sleep(25)
    numbers = [node.number for node in nodes if list_unserved(cluster, node, reports)]
    assert not numbers, f"validators without their shard: {numbers}"
