"""Runs each scenario of the testbed. Their bounds on latency need an otherwise idle host."""

import operator
import os
import re
import subprocess
import time
import tomllib

import pytest

from support import BINARY, REPOSITORY, SetupError, require
from support.known_issues import EXPECTED_FAILURE, list_known_issue_paths

SCENARIO_DIRECTORY = REPOSITORY / "scenarios"
TESTBED = os.environ.get("COREGUARD_TESTBED", BINARY.with_name("coreguard-testbed"))
# The testbed allows 81 s for 523,000 handshakes, which is too short if a hypervisor withholds CPU time.
SHARED_HOST_STARTUP_SECS = 220
MAX_STOLEN_SHARE = 0.15
# On such a host, a third of the load leaves receipts and blocks for the invariants to check.
SHARED_HOST_SLOT_MS = 18_000
FULL_VALIDATOR_COUNT = 1023
SCENARIOS = [
    pytest.param(path, id=path.stem, marks=[EXPECTED_FAILURE] * (path in list_known_issue_paths()))
    for path in sorted(SCENARIO_DIRECTORY.rglob("*.toml"))
]

pytestmark = [pytest.mark.idle_host, pytest.mark.timeout(3600)]


def read_cpu_ticks():
    """Returns the ticks that the hypervisor has withheld, and those in which a CPU had work."""
    with open("/proc/stat") as lines:
        user, nice, system, _, _, irq, softirq, steal = map(int, next(lines).split()[1:9])
    return steal, user + nice + system + irq + softirq + steal


def run_scenario(path, *options):
    """Returns whether all checks of the scenario hold."""
    scenario = tomllib.loads(path.read_text())
    if scenario["hardware"] == "cluster":
        pytest.skip("needs a cluster of machines")
    if scenario["cluster"]["validators"] == FULL_VALIDATOR_COUNT:
        with open("/proc/meminfo") as lines:
            [available_kib] = [int(line.split()[1]) for line in lines if "MemAvailable" in line]
        if len(os.sched_getaffinity(0)) < 32 or available_kib < 80 << 20:
            pytest.skip("needs 32 CPUs and 80 GiB of available memory")
    command = [TESTBED, "run", path, *options]
    status = subprocess.run(command).returncode
    require(status in (0, 1), f"the testbed did not run the scenario, and exited with {status}")
    return status == 0


@pytest.mark.parametrize("path", SCENARIOS)
def test_scenario(path):
    # Streams carry parity only in datagrams of the Internet's size.
    options = ["--mtu", "1452"] if path.stem.startswith("regions-") else []
    assert run_scenario(path, *options)


@pytest.mark.ci
def test_invariants_hold_at_full_count(capfd):
    """Overload at 1,023 processes appears in no smaller run."""
    path = SCENARIO_DIRECTORY / "full-count.toml"
    start_time = str(int(time.time()) + SHARED_HOST_STARTUP_SECS)
    options = ["--slots", "9", "--invariants-only", "--start-time", start_time]
    stolen, demanded = start_ticks = read_cpu_ticks()
    if stolen > MAX_STOLEN_SHARE * demanded:
        options += ["--slot-ms", str(SHARED_HOST_SLOT_MS)]
    try:
        assert run_scenario(path, *options)
    except (AssertionError, SetupError):
        stolen, demanded = map(operator.sub, read_cpu_ticks(), start_ticks)
        output = "".join(capfd.readouterr())
        print(output)
        failures = re.findall(r"^FAIL .*", output, re.MULTILINE)
        # Only the start and the receipts need the CPUs. Every other invariant holds without them.
        is_only_slow = "were not synced" in output or (
            failures and all(line.startswith("FAIL invariant 6:") for line in failures)
        )
        if is_only_slow and stolen > MAX_STOLEN_SHARE * demanded:
            pytest.skip(f"needs 32 CPUs, but the hypervisor withheld {stolen / demanded:.0%}")
        raise
