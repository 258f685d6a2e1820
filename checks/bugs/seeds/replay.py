"""Replays a seed with the `coreguard-simulation` that is beside the binary."""

import subprocess
from pathlib import Path

from harness import BINARY, IS_CONTROL, require


def replay_seed(seed: int, violation_text: str) -> tuple[bool, str]:
    """Returns whether a violation contains `violation_text`. --control replays the next seed."""
    command = [str(Path(BINARY).with_name("coreguard-simulation")), str(seed + IS_CONTROL)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=600)
    lines = (result.stdout + result.stderr).splitlines()
    violations = [line for line in lines if violation_text in line]
    require(violations or result.returncode == 0, f"the seed fails differently: {lines[:1]}")
    return bool(violations), f"{len(violations)} violations: {violations[:1]}"
