"""The clocksources of two of six validators jump by more than retention. One stays down while a
package is certified, restarts with a correct clock, and is called whole without it. In the
control the jump is half of retention.
"""

from support import IS_CONTROL, build_faketime_environment, require, wait_until
from support.cluster import Node
from support.shard_probe import list_unserved

RETENTION_SLOTS = 403_200
JUMP_SLOTS = RETENTION_SLOTS // 2 if IS_CONTROL else RETENTION_SLOTS + 80
# A validator's periodic work ends after a jump only if its requests outlast it, which is a race.
JUMP_COUNT = 8


def build_clocksource_environment(**variables):
    """Returns an environment in which the offset moves the monotonic clock too."""
    environment = build_faketime_environment(**variables)
    del environment["FAKETIME_CACHE_DURATION"]
    return environment | {"FAKETIME_DONT_FAKE_MONOTONIC": "0", "FAKETIME_NO_CACHE": "1"}


def stop_after_jump(cluster, nodes):
    require(
        wait_until(lambda: all(map(Node.is_whole, cluster.nodes)), 200), "validators are incomplete"
    )
    for node in nodes:
        node.set_clock_offset(JUMP_SLOTS // 2)
    cluster.sleep_slots(12)
    for node in nodes:
        slot = node.get_metric("slot")
        require(slot and slot > cluster.get_slot() + JUMP_SLOTS - 20, f"no jump: slot {slot}")
        node.stop()
        node.set_clock_offset(0)


def test_clocksource_jump_closes_slots(cluster):
    cluster.build_clock_environment = build_clocksource_environment
    cluster.start(slot_ms=500, age_secs=201_500, horizon_epochs=720, has_fake_clocks=True)
    node, other_node = nodes = cluster.nodes[:2]
    for _ in range(JUMP_COUNT - 1):
        stop_after_jump(cluster, nodes)
        cluster.start_nodes(nodes)
    stop_after_jump(cluster, nodes)
    cluster.start_nodes([other_node])
    path = cluster.create_file(10_000)
    cluster.sleep_until(cluster.submit_file(path).fields["anchor_slot"] + 90)
    cluster.start_nodes([node])
    if not wait_until(lambda: node.is_whole(), 60):
        print("the validator is not called whole")
        return
    cluster.sleep_slots(30)
    report = cluster.read_report(path)
    is_missing = bool(list_unserved(cluster, node, [report]))
    incomplete = cluster.get_status()["incomplete_validators"]
    summary = f"incomplete_validators: {incomplete}; validator {node.number} lacks the shard: {is_missing}"
    assert not (is_missing and node.number not in incomplete), summary
