"""After a shared clock jump, all six validators restart without their ledgers and
`state/time-floor`. None may delete the overtaken package. In the control they keep the floor.
"""

import shutil
import time

from support import IS_CONTROL
from support.clock_jump import overtake_package
from support.shard_probe import list_unserved


def test_lost_floors_taken_for_upgrade(cluster):
    path = overtake_package(cluster)
    nodes, reports = cluster.nodes, [cluster.read_report(path)]
    for node in nodes:
        node.stop()
        shutil.rmtree(node.data_directory / "ledger")
        if not IS_CONTROL:
            (node.data_directory / "state/time-floor").unlink()
    cluster.start_nodes(nodes)
    time.sleep(25)
    numbers = [node.number for node in nodes if list_unserved(cluster, node, reports)]
    result = cluster.run_client("fetch", "file", "--receipt", f"{path}.receipt", "--output", "copy")
    print(f"fetch: exit {result.status} {result.last_error}")
    assert not numbers, f"validators without their shard: {numbers}"
