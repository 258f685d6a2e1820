"""Runs each profile of the black-box check, and the checks of the rollup and the gateway."""

import os
import subprocess
import sys

import pytest

from blackbox.profiles import PROFILES
from support import BINARY, REPOSITORY, get_release_binary

SEED = os.environ.get("SEED", "1")
CI_PROFILE = "disks"
PROFILE_NAMES = [name for name, profile in PROFILES.items() if not profile.has_upgrade]
RELEASES = (REPOSITORY / "checks/releases.txt").read_text().split()

pytestmark = [pytest.mark.blackbox, pytest.mark.timeout(1800)]


def mark_for_ci(values, ci_values):
    return [pytest.param(each, marks=[pytest.mark.ci] * (each in ci_values)) for each in values]


def run_python(*arguments):
    return subprocess.run([sys.executable, *arguments], cwd=REPOSITORY / "checks").returncode


@pytest.mark.parametrize("name", mark_for_ci(PROFILE_NAMES, [CI_PROFILE]))
def test_profile(name):
    if PROFILES[name].has_namespaces and os.geteuid() != 0:
        pytest.skip("needs root, for network and mount namespaces")
    assert run_python("-m", "blackbox", BINARY, name, "--seed", SEED) == 0


@pytest.mark.parametrize("release", mark_for_ci(RELEASES, RELEASES[-2:]))
def test_upgrade(release):
    options = ["--seed", SEED, "--previous-binary", get_release_binary(release)]
    assert run_python("-m", "blackbox", BINARY, "upgrade", *options) == 0


@pytest.mark.parametrize("name", ["upgrade-guide", "upgrade-expiry"])
def test_upgrade_by_the_guide(name):
    options = ["--seed", SEED, "--previous-binary", get_release_binary("7ca1b54f")]
    assert run_python("-m", "blackbox", BINARY, name, *options) == 0


def test_gateway_with_an_independent_client():
    assert run_python("alt_da.py", BINARY) == 0


@pytest.mark.parametrize("sequencer_count", ["1", "2"])
def test_example_rollup(sequencer_count):
    options = ["--seed", SEED, "--sequencers", sequencer_count]
    assert run_python("ledger.py", BINARY.parent, *options) == 0
