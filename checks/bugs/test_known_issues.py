"""Runs the script of each known issue in the README, as an expected failure."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
ROOT = DIRECTORY.parents[1]
SECTION = (ROOT / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]


class BugShownError(Exception):
    """The only expected failure. A failed set-up is an error."""


@pytest.mark.xfail(raises=BugShownError, strict=True)
@pytest.mark.parametrize("name", re.findall(r"`([a-z]+/\w+)`(?=, `| \|$)", SECTION, re.M))
def test_known_issue(name):
    binary = str(ROOT / "target/release/coreguard")
    defaults = {"COREGUARD": binary, "COREGUARD_SOURCE": str(ROOT), "BASE_PORT": "27000"}
    command = [sys.executable, DIRECTORY / f"{name}.py"]
    status = subprocess.run(command, env=defaults | os.environ, timeout=900).returncode
    if status == 1:
        raise BugShownError(name)
    assert status == 0
