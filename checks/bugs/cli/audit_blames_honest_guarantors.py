"""`audit`, `follow --audit` and `submit` blame honest guarantors for an import from an uncertified parent.

During a loss of quorum, a parent is guaranteed but not certified. After the outage, a child imports
from it by package hash and gets a receipt. Then the parent's two signers stop: 2 of 9 validators.
With --control, two other validators stop.
"""

import re
import subprocess

from harness import IS_CONTROL, Devnet, read_json_lines, require, run_script, wait_until

VALIDATOR_COUNT = 9
ROTATION_SLOTS = 10


def check_audit():
    with Devnet(validators=VALIDATOR_COUNT, slot_ms=1000, rotation_slots=ROTATION_SLOTS) as devnet:
        rotation_start = (devnet.get_current_slot() // ROTATION_SLOTS + 1) * ROTATION_SLOTS
        devnet.wait_for_slot(rotation_start + 1)
        signers = devnet.submit_file("probe", b"probe")["signers"][:2]
        others = [index for index in range(VALIDATOR_COUNT) if index not in signers]
        for index in others:
            devnet.pause_validator(index)
        (devnet.directory / "parent").write_bytes(b"parent")
        result = devnet.run_command(
            "submit",
            "--key",
            devnet.key_path,
            "--core",
            0,
            "--file",
            "parent",
            "--receipt",
            "parent.receipt",
            "--timeout-secs",
            4,
        )
        require(
            result.returncode == 1 and ": guaranteed" in result.stderr,
            f"the parent is not guaranteed: {result.stderr}",
        )
        parent_hash = re.search(r"package (0x\w+)", result.stderr)[1]
        # The parent's distribution window ends seven slots after its rotation.
        devnet.wait_for_slot(rotation_start + ROTATION_SLOTS + 8)
        devnet.resume_validators()

        # Standard output is full, so the first run writes the receipt but keeps its journal.
        (devnet.directory / "child").write_bytes(b"child")
        child_arguments = (
            "submit",
            "--key",
            devnet.key_path,
            "--core",
            0,
            "--file",
            "child",
            "--receipt",
            "child.receipt",
            "--import-package",
            f"{parent_hash}:0",
            "--timeout-secs",
            40,
        )
        with open("/dev/full", "r+b") as full_device:
            result = subprocess.run(
                devnet.build_command(*child_arguments),
                cwd=devnet.directory,
                stdout=full_device,
                stderr=subprocess.PIPE,
                text=True,
                timeout=120,
            )
        if not (devnet.directory / "child.receipt").exists():
            return False, f"the child got no receipt: {result.stderr.strip().splitlines()[-2:]}"
        devnet.wait_for_slot(devnet.get_current_slot() + 35)
        require(
            devnet.run_json("audit", "--receipt", "child.receipt")["is_valid"],
            "the first audit failed",
        )

        for index in others[:2] if IS_CONTROL else signers:
            devnet.kill_validator(index)
        audit = devnet.run_command("audit", "--receipt", "child.receipt")
        print(f"audit: exit {audit.returncode}, stderr {audit.stderr.strip()!r}")
        resumed = devnet.run_command(*child_arguments)
        print(
            f"resumed submit: exit {resumed.returncode}, stderr {resumed.stderr.partition('error: ')[2]!r}"
        )
        is_mismatch = "ReportMismatch" in resumed.stderr
        _, output_path = devnet.spawn_follower("follow", "--core", 0, "--audit")
        list_verdicts = lambda: [
            line["is_valid"] for line in read_json_lines(output_path) if line["import_count"]
        ]
        wait_until(list_verdicts, 30)
        return is_mismatch or False in list_verdicts(), (
            f"for the honest child, `follow --audit` gives is_valid {list_verdicts()}; "
            f"the resumed submit gives ReportMismatch: {is_mismatch}"
        )


run_script(check_audit)
