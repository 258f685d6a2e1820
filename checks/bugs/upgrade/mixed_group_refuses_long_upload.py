"""Upgrades one guarantor of a group from 6912f48, or from e1ce96c with --first-release, and stops
another. The remaining two refuse a large package. With --control both of them are upgraded."""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import IS_CONTROL, require, run_script
from releases import select_release, upgrade_node

OLD_RELEASE = "e1ce96c" if "--first-release" in sys.argv else "6912f48"
PACKAGE_COUNT = 3
FILE_LEN = 10_000_000


def run_scenario(cluster):
    select_release(OLD_RELEASE)
    # One rotation spans the run.
    cluster.start(rotation_slots=300, epoch_slots=300)
    first, second, third = cluster.get_guarantors(0, 0)
    for node in [first, second] if IS_CONTROL else [first]:
        upgrade_node(node)
        cluster.wait_until_ready([node])
    cluster.sleep_slots(4)
    third.stop(signal.SIGTERM)
    cluster.sleep_slots(8)
    require(cluster.submit_file(cluster.create_file(1_000)).status == 0, "no receipt")
    results = [
        cluster.submit_file(cluster.create_file(FILE_LEN), "--timeout-secs", "8")
        for _ in range(PACKAGE_COUNT)
    ]
    errors = [result.last_error for result in results if result.status != 0]
    return bool(errors), f"{len(errors)} of {PACKAGE_COUNT} large packages failed: {errors[:1]}"


run_script(run_scenario)
