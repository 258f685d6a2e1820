"""After a shared clock jump all validators stop, and two lose `state/running-time`. Two others
return later than the rest. A validator then deletes the overtaken package, and calls itself
whole. In the control all six return together.
"""

import time

from support import IS_CONTROL, require, wait_until
from support.shard_probe import list_unserved

JUMP_SECS = 1_000


def test_lost_running_time_taken_for_upgrade(cluster):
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
    for node in nodes[:2]:
        (node.data_directory / "state/running-time").unlink()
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
