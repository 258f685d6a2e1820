"""Runs the black-box profile `years` as 5c6e8ca had it: no validator gets `--records` or a bootstrap
peer. With --control, it runs the present `years`."""

import os
import re
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import BINARY, IS_CONTROL, require, run_script


def run_scenario(cluster):
    result = subprocess.run(
        [sys.executable, "-m", "blackbox", BINARY, "years" if IS_CONTROL else "years-unassisted"],
        cwd=Path(__file__).resolve().parents[2],
        env=os.environ | {"TMPDIR": str(cluster.directory)},
        stdout=subprocess.PIPE,
        text=True,
    )
    print(result.stdout)
    violation = re.search(r"all are complete .* checked +[1-9]\d* violated", result.stdout)
    require(violation or result.returncode == 0, "the profile failed for another reason")
    return violation, f"the profile exited with {result.returncode}"


run_script(run_scenario)
