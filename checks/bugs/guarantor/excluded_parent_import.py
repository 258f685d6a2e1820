"""Guarantors import from a parent that a quorum has excluded; audits then blame them or never end.

With --control the parent is certified, because the other six validators are not paused.
"""

import asyncio
import json
import os
import shutil
import signal
import subprocess
import time

from coreguard import Client
from coreguard.errors import ExpiredError, OutcomeUnknownError
from harness import BINARY, IS_CONTROL, SetupError, build_publish_item, run_scenario, start_cluster


async def submit_package(cluster, package, timeout_secs):
    async with Client(cluster.network) as client:
        try:
            await client.submit_package(package, timeout_secs=timeout_secs)
        except (ExpiredError, OutcomeUnknownError) as error:
            return type(error).__name__
    return "receipt"


def interrupt_submission(cluster, arguments):
    """Kills `submit` at its "guaranteed" line. Returns False if guarantors refuse the package."""
    command = [BINARY, *arguments, "--network", "network.json"]
    with subprocess.Popen(
        command, cwd=cluster.directory, text=True, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
    ) as process:
        is_guaranteed = any(line.strip().endswith(": guaranteed") for line in process.stderr)
        process.kill()
    return is_guaranteed


def follow_core(cluster, name, duration_secs):
    """Returns `is_valid` of each line that `follow --audit` prints within `duration_secs`."""
    cluster.spawn_process(
        name,
        "follow",
        "--network",
        "network.json",
        "--core",
        0,
        "--from-slot",
        0,
        "--audit",
        "--json",
    )
    time.sleep(duration_secs)
    cluster.kill_process(name)
    lines = cluster.read_log(name).splitlines()
    print(f"{name}: last line: {lines[-1][:400] if lines else None}")
    return [json.loads(line)["is_valid"] for line in lines if '"is_valid"' in line]


async def run_test():
    with start_cluster(validator_count=9, slot_ms=1000, rotation_slots=4) as cluster:
        cluster.wait_for_slot(cluster.get_next_rotation())
        anchor_slot = cluster.get_slot()
        group = list(cluster.network.get_guarantors(0, anchor_slot))
        paused = [] if IS_CONTROL else [index for index in range(9) if index not in group]
        cluster.send_signal(paused, signal.SIGSTOP)
        parent = cluster.build_package([build_publish_item(os.urandom(9000))])
        print("parent during the partition:", await submit_package(cluster, parent, 8))
        cluster.wait_for_slot(anchor_slot + 14)
        cluster.send_signal(paused, signal.SIGCONT)
        cluster.wait_until_ready(range(9))
        outcome = await submit_package(cluster, parent, 60)
        print("parent after the partition:", outcome)
        if outcome != ("receipt" if IS_CONTROL else "ExpiredError"):
            raise SetupError(f"the parent's outcome is {outcome}")

        (cluster.directory / "block").write_bytes(b"child")
        submit = [
            "submit",
            "--key",
            "builder-0.key",
            "--core",
            "0",
            "--file",
            "block",
            "--timeout-secs",
            "25",
            "--receipt",
        ]
        for attempt in range(5):
            child = [*submit, f"child-{attempt}", "--import-package", f"0x{parent.hash.hex()}:0"]
            if not interrupt_submission(cluster, child):
                return False, "guarantors refused the import of an excluded parent"
            if not (cluster.directory / f"child-{attempt}").exists():
                break
        await asyncio.sleep(2)
        if cluster.run_client(*submit, "unrelated").returncode:
            raise SetupError("the unrelated package got no receipt")
        package_count = attempt + 2 + IS_CONTROL

        failures = []
        for index in group:
            cluster.kill_process(index)
            cluster.start_validator(index)
            cluster.wait_until_ready([index])
        verdicts = follow_core(cluster, "follow-all-up", 40)
        print(f"all validators up: is_valid={verdicts}, expected {package_count} packages")
        if len(verdicts) < package_count or False in verdicts:
            failures.append(
                f"with all up, follow --audit printed {verdicts} for {package_count} packages"
            )

        for index in group:
            cluster.kill_process(index)
            shutil.rmtree(cluster.directory / f"validator-{index}/data")
            cluster.start_validator(index)
            cluster.wait_until_ready([index])
            await asyncio.sleep(6)
        verdicts = follow_core(cluster, "follow-new-disks", 15)
        print(f"after the group's disks were replaced one by one: is_valid={verdicts}")
        if False in verdicts:
            failures.append("follow --audit called an honest package invalid")
        resumed = cluster.run_client(*child)
        print(f"resumed submit: exit {resumed.returncode}: {resumed.stderr[-500:]}")
        if "ReportMismatch" in resumed.stderr:
            failures.append("the resumed submit gave ReportMismatch")
        return bool(failures), "; ".join(failures) or "every certified package was audited as valid"


run_scenario(run_test)
