"""Guarantors import from a parent that a quorum has excluded; audits then blame them or never end.

In the control the parent is certified, because the other six validators are not paused.
"""

import asyncio
import json
import os
import shutil
import signal
import subprocess

from coreguard import Client, ExpiredError, Network, OutcomeUnknownError, Package

from support import BINARY, IS_CONTROL, SetupError
from support.packages import build_publish_item, sign_package


async def submit_package(cluster, package, timeout_secs):
    package = Package(package.core, package.encoding, package.extrinsic_data)
    async with Client(Network.load(cluster.network_path)) as client:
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
    arguments = ["follow", "--core", 0, "--from-slot", 0, "--audit"]
    lines = cluster.run_client(*arguments, timeout_secs=duration_secs).stdout.splitlines()
    print(f"{name}: last line: {lines[-1][:400] if lines else None}")
    return [json.loads(line)["is_valid"] for line in lines if '"is_valid"' in line]


async def run_scenario(cluster):
    cluster.sleep_until(cluster.get_next_rotation(0) + 0.01)
    anchor_slot = int(cluster.get_slot())
    group = cluster.get_guarantors(0, anchor_slot)
    paused = [] if IS_CONTROL else [node for node in cluster.nodes if node not in group]
    for node in paused:
        node.process.send_signal(signal.SIGSTOP)
    parent = sign_package(cluster, [build_publish_item(os.urandom(9000))])
    print("parent during the partition:", await submit_package(cluster, parent, 8))
    cluster.sleep_until(anchor_slot + 14 + 0.01)
    for node in paused:
        node.process.send_signal(signal.SIGCONT)
    cluster.wait_until_ready(cluster.nodes)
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
            print("guarantors refused the import of an excluded parent")
            return
        if not (cluster.directory / f"child-{attempt}").exists():
            break
    await asyncio.sleep(2)
    if cluster.run_client(*submit, "unrelated").status != 0:
        raise SetupError("the unrelated package got no receipt")
    package_count = attempt + 2 + IS_CONTROL

    failures = []
    for node in group:
        node.stop()
        cluster.start_nodes([node])
    verdicts = follow_core(cluster, "follow-all-up", 40)
    print(f"all validators up: is_valid={verdicts}, expected {package_count} packages")
    if len(verdicts) < package_count or False in verdicts:
        failures.append(
            f"with all up, follow --audit printed {verdicts} for {package_count} packages"
        )

    for node in group:
        node.stop()
        shutil.rmtree(node.data_directory)
        cluster.start_nodes([node])
        await asyncio.sleep(6)
    verdicts = follow_core(cluster, "follow-new-disks", 15)
    print(f"after the group's disks were replaced one by one: is_valid={verdicts}")
    if False in verdicts:
        failures.append("follow --audit called an honest package invalid")
    resumed = cluster.run_client(*child)
    print(f"resumed submit: exit {resumed.status}: {resumed.stderr[-500:]}")
    if "ReportMismatch" in resumed.stderr:
        failures.append("the resumed submit gave ReportMismatch")
    assert not failures, "; ".join(failures) or "every certified package was audited as valid"


def test_excluded_parent_import(cluster):
    cluster.start(
        retention_slots=100_000, horizon_epochs=4, validator_count=9, slot_ms=1000, rotation_slots=4
    )
    asyncio.run(run_scenario(cluster))
