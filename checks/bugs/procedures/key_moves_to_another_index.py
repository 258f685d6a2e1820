"""The authority gives a replaced key another index, and `status` then lists a current validator in
`replaced_still_needed`. With --control a new key takes that index."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import IS_CONTROL, require, run_script, wait_until


def run_scenario(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    require(cluster.submit_file(cluster.create_file(5000)).fields, "no receipt")
    predecessor = cluster.replace_validator(5)
    require(wait_until(lambda: cluster.get_status()["replaced_may_stop"], 60), "no handover")
    if IS_CONTROL:
        cluster.replace_validator(4)
    else:
        cluster.nodes[4] = predecessor
        cluster.write_desired_state()
    cluster.sleep_slots(80)
    peers = cluster.get_status()["replaced_still_needed"]
    return peers, f"replaced_still_needed: {peers}"


run_script(run_scenario)
