"""Replays a random scenario in which a read by segments root fails with a third of the validators
faulty. It needs `coreguard-simulation` beside the binary. --control replays the next seed."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import BINARY, IS_CONTROL, require, run_script

SEED = 742_912


def run_scenario(_cluster):
    command = [Path(BINARY).with_name("coreguard-simulation"), str(SEED + IS_CONTROL)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=600)
    lines = (result.stdout + result.stderr).splitlines()
    violations = [line for line in lines if "is not readable: by segments root" in line]
    require(violations or result.returncode == 0, f"the seed fails differently: {lines[:1]}")
    return violations, f"failed reads: {violations}"


run_script(run_scenario)
