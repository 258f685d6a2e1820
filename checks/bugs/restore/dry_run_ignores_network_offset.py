"""In a network that keeps a time offset, the authority signs, but its `--dry-run` fails and blames the
correct local clock. With --control, the clocks were never wrong."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import run_script
from network_offset import start_with_offset


def run_scenario(cluster):
    start_with_offset(cluster)
    result = cluster.run_client("network", "authority", "--dry-run", *cluster.get_plan_arguments())
    return result.status != 0, f"--dry-run exited with {result.status} {result.last_error}"


run_script(run_scenario)
