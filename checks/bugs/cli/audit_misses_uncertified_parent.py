"""A certified child imports by hash from a parent that was guaranteed during a loss of quorum. All
validators run, so each audit must be complete. With --control, the parent is certified."""

import re

from harness import IS_CONTROL, Devnet, require, run_script

VALIDATOR_COUNT = 9
ROTATION_SLOTS = 10
AUDIT_COUNT = 2_000


def check_audits():
    with Devnet(validators=VALIDATOR_COUNT, slot_ms=1000, rotation_slots=ROTATION_SLOTS) as devnet:

        def submit_file(name, *arguments):
            (devnet.directory / name).write_text(name)
            options = ("--core", 0, "--file", name, "--receipt", f"{name}.receipt")
            return devnet.run_command("submit", "--key", devnet.key_path, *options, *arguments)

        rotation_start = (devnet.get_current_slot() // ROTATION_SLOTS + 1) * ROTATION_SLOTS
        devnet.wait_for_slot(rotation_start + 1)
        signers = devnet.submit_file("probe", b"probe")["signers"][:2]
        for index in range(VALIDATOR_COUNT):
            if index not in signers and not IS_CONTROL:
                devnet.pause_validator(index)
        parent = submit_file("parent", "--timeout-secs", 4)
        require(": guaranteed" in parent.stderr, f"the parent is not guaranteed: {parent.stderr}")
        parent_hash = re.search(r"package (0x\w+)", parent.stderr)[1]
        # The parent's distribution window ends seven slots after its rotation.
        devnet.wait_for_slot(rotation_start + ROTATION_SLOTS + 8)
        devnet.resume_validators()
        child = submit_file("child", "--import-package", f"{parent_hash}:0", "--timeout-secs", 40)
        require(child.returncode == 0, f"the child has no receipt: {child.stderr}")
        devnet.wait_for_slot(devnet.get_current_slot() + 35)
        for index in range(AUDIT_COUNT):
            audit = devnet.run_command("audit", "--receipt", "child.receipt")
            if audit.returncode != 0:
                require("is incomplete" in audit.stderr, f"the audit failed: {audit.stderr}")
                return True, f"audit {index + 1} is incomplete"
        return False, f"{AUDIT_COUNT} audits are complete"


run_script(check_audits)
