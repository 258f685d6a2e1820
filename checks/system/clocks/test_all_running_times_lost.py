"""After a shared clock jump, all six validators restart without their ledgers. None may
delete the overtaken package. In the control they keep them.
"""

import shutil
import time

from support import IS_CONTROL
from support.clock_jump import overtake_package
from support.shard_probe import list_unserved


def test_all_running_times_lost(cluster):
    path = overtake_package(cluster)
    nodes, reports = cluster.nodes, [cluster.read_report(path)]
    for node in nodes:
        node.stop()
        if not IS_CONTROL:
            shutil.rmtree(node.data_directory / "ledger")
    cluster.start_nodes(nodes)
    time.sleep(25)
    numbers = [node.number for node in nodes if list_unserved(cluster, node, reports)]
    assert not numbers, f"validators without their shard: {numbers}"
