"""The system tests and scenarios that the README's table of known issues names."""

import re

import pytest

from . import REPOSITORY

EXPECTED_FAILURE = pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=True)


def list_known_issue_paths():
    section = (REPOSITORY / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    last_cells = "".join(re.findall(r"\|[^|\n]*\|$", section, re.MULTILINE))
    names = re.findall(r"`([^`]+/[^`]+)`", last_cells)
    return [
        REPOSITORY / ("" if name.endswith(".toml") else "checks/system") / name for name in names
    ]
