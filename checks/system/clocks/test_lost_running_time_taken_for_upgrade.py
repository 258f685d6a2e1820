"""After a shared clock jump all validators stop, and two lose their ledgers. Two others
return later than the rest. A validator then deletes the overtaken package, and calls itself
whole. In the control all six return together.
"""

import shutil
import time

from support import IS_CONTROL, require, wait_until
from support.clock_jump import overtake_package
from support.shard_probe import list_unserved


def test_lost_running_time_taken_for_upgrade(cluster):
    path = overtake_package(cluster)
    nodes, reports = cluster.nodes, [cluster.read_report(path)]
    for node in nodes:
        node.stop()
    for node in nodes[:2]:
        shutil.rmtree(node.data_directory / "ledger")
    late_nodes = [] if IS_CONTROL else nodes[4:]
    for node in nodes:
        if node not in late_nodes:
            node.start()
    time.sleep(12)
    cluster.start_nodes(late_nodes)
    cluster.wait_until_ready(nodes)
    is_whole = wait_until(lambda: not cluster.get_status()["incomplete_validators"], 30)
    require(is_whole, "the validators are not whole")
    time.sleep(5)
    numbers = [node.number for node in nodes if list_unserved(cluster, node, reports)]
    assert not numbers, f"whole validators without their shard: {numbers}"
