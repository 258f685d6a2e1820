"""`status` has no `fewest_holders` when only `recovery_threshold` holders are up.
With --control four are up."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import IS_CONTROL, require, run_script


def run_scenario(cluster):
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
    return status["fewest_holders"] != live_count, str({name: status[name] for name in names})


run_script(run_scenario)
