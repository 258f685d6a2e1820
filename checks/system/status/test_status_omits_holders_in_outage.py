"""`status` has no `fewest_holders` when only `recovery_threshold` holders are up. In the control
four are up.
"""

from support import IS_CONTROL, require


def test_status_omits_holders_in_outage(cluster):
    cluster.start(slot_ms=500)
    require(cluster.submit_file(cluster.create_file(5000)).fields, "no receipt")
    cluster.sleep_slots(30)
    require(cluster.get_status()["fewest_holders"] == 6, "a validator lacks its shard")
    live_count = 4 if IS_CONTROL else 3
    for node in cluster.nodes[live_count:]:
        node.stop()
    cluster.sleep_slots(30)
    status = cluster.get_status()
    names = ["fewest_holders", "recovery_threshold", "sampled_package_count"]
    assert status["fewest_holders"] == live_count, str({name: status[name] for name in names})
