"""`status` reports 3 as `fewest_holders` on a healthy network, because it samples a package that
never got a receipt. In the control that package is never submitted.
"""

from support import IS_CONTROL, require


def test_status_samples_uncertified_package(cluster):
    cluster.start(validator_count=12, slot_ms=500)
    slot = cluster.get_next_rotation()
    guarantors = cluster.get_guarantors(0, slot)
    others = [node for node in cluster.nodes if node not in guarantors]
    cluster.sleep_until(slot)
    for node in others:
        node.stop()
    if not IS_CONTROL:
        result = cluster.submit_file(cluster.create_file(5000), "--timeout-secs", 2)
        require(result.status == 1 and "guaranteed" in result.stderr, result.stderr[-300:])
    cluster.sleep_until(slot + 30)
    cluster.start_nodes(others)
    require(cluster.submit_file(cluster.create_file(5000)).fields, "no receipt")
    cluster.sleep_slots(50)
    counts = [cluster.get_status()["fewest_holders"] for _ in range(40)]
    assert set(counts) == {12}, f"fewest_holders in 40 runs: {counts}"
