"""After a shared clock jump, all six validators restart without `state/running-time` and
`state/time-floor`. None may delete the overtaken package. In the control they keep the floor.
"""

import time

from support import IS_CONTROL, require
from support.shard_probe import list_unserved

JUMP_SECS = 1_000


def test_lost_floors_taken_for_upgrade(cluster):
    cluster.start(slot_ms=400, retention_slots=600, has_fake_clocks=True)
    path, nodes = cluster.create_file(100_000), cluster.nodes
    require(cluster.submit_file(path).status == 0, "the submission failed")
    reports = [cluster.read_report(path)]
    cluster.sleep_slots(30)
    for node in nodes:
        node.set_clock_offset(JUMP_SECS)
    time.sleep(10)
    for node in nodes:
        node.stop()
        (node.data_directory / "state/running-time").unlink()
        if not IS_CONTROL:
            (node.data_directory / "state/time-floor").unlink()
    cluster.start_nodes(nodes)
    time.sleep(25)
    numbers = [node.number for node in nodes if list_unserved(cluster, node, reports)]
    result = cluster.run_client("fetch", "file", "--receipt", f"{path}.receipt", "--output", "copy")
    print(f"fetch: exit {result.status} {result.last_error}")
    assert not numbers, f"validators without their shard: {numbers}"
