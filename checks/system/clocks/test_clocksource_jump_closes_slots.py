"""The clocksources of two of six validators jump by more than retention. One stays down while a
package is certified, restarts with a correct clock, and is called whole without it. In the
control the jump is half of retention.
"""

from support import IS_CONTROL, build_faketime_environment, require, wait_until
from support.cluster import Node
from support.shard_probe import list_unserved

RETENTION_SLOTS = 403_200
JUMP_SLOTS = RETENTION_SLOTS // 2 if IS_CONTROL else RETENTION_SLOTS + 80
MAX_JUMP_COUNT = 8


def build_clocksource_environment(**variables):
    """Returns an environment in which the offset moves the monotonic clock too."""
    environment = build_faketime_environment(**variables)
    del environment["FAKETIME_CACHE_DURATION"]
    return environment | {"FAKETIME_DONT_FAKE_MONOTONIC": "0", "FAKETIME_NO_CACHE": "1"}


def read_closed_end(node):
    return int.from_bytes(
        (node.data_directory / "state/closed-slots").read_bytes()[20:24], "little"
    )


def stop_after_jump(cluster):
    """Returns a stopped validator that ran a round after its jump, or None. The others run."""
    nodes = cluster.nodes[:2]
    require(
        wait_until(lambda: all(map(Node.is_whole, cluster.nodes)), 200), "validators are incomplete"
    )
    for node in nodes:
        node.set_clock_offset(JUMP_SLOTS // 2)
    cluster.sleep_slots(12)
    for node in nodes:
        node.stop()
        node.set_clock_offset(0)
    affected = (node for node in nodes if IS_CONTROL or read_closed_end(node) > cluster.get_slot())
    stopped = next(affected, None)
    cluster.start_nodes([node for node in nodes if node is not stopped])
    return stopped


def test_clocksource_jump_closes_slots(cluster):
    cluster.build_clock_environment = build_clocksource_environment
    cluster.start(slot_ms=500, age_secs=201_500, horizon_epochs=720, has_fake_clocks=True)
    node = next(filter(None, (stop_after_jump(cluster) for _ in range(MAX_JUMP_COUNT))), None)
    print(f"slot {cluster.get_slot():.0f}, closed end {node and read_closed_end(node)}")
    if not node:
        print(f"no slot was closed early in {MAX_JUMP_COUNT} jumps")
        return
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
