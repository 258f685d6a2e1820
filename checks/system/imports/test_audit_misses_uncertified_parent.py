"""A certified child imports by hash from a parent that was guaranteed during a loss of quorum. All
validators run, so each audit must be complete. In the control, the parent is certified.
"""

import re
import signal

from support import IS_CONTROL, require

VALIDATOR_COUNT = 9
ROTATION_SLOTS = 10
AUDIT_COUNT = 2_000


def test_audit_misses_uncertified_parent(cluster):
    cluster.start(slot_ms=1000, rotation_slots=ROTATION_SLOTS, validator_count=VALIDATOR_COUNT)

    def submit_file(name, *arguments):
        (cluster.directory / name).write_text(name)
        options = ("--core", 0, "--file", name, "--receipt", f"{name}.receipt")
        return cluster.run_client("submit", "--key", "builder-0.key", *options, *arguments)

    rotation_start = (int(cluster.get_slot()) // ROTATION_SLOTS + 1) * ROTATION_SLOTS
    cluster.sleep_until(rotation_start + 1 + 0.01)
    signers = cluster.publish_file("probe", byte_count=5).fields["signers"][:2]
    for index in range(VALIDATOR_COUNT):
        if index not in signers and not IS_CONTROL:
            cluster.nodes[index].process.send_signal(signal.SIGSTOP)
    parent = submit_file("parent", "--timeout-secs", 4)
    require(": guaranteed" in parent.stderr, f"the parent is not guaranteed: {parent.stderr}")
    parent_hash = re.search(r"package (0x\w+)", parent.stderr)[1]
    # The parent's distribution window ends seven slots after its rotation.
    cluster.sleep_until(rotation_start + ROTATION_SLOTS + 8 + 0.01)
    for node in cluster.nodes:
        node.process.send_signal(signal.SIGCONT)
    child = submit_file("child", "--import-package", f"{parent_hash}:0", "--timeout-secs", 40)
    require(child.status == 0, f"the child has no receipt: {child.stderr}")
    cluster.sleep_slots(35)
    for index in range(AUDIT_COUNT):
        audit = cluster.run_client("audit", "--receipt", "child.receipt")
        if audit.status != 0:
            require("is incomplete" in audit.stderr, f"the audit failed: {audit.stderr}")
            raise AssertionError(f"audit {index + 1} is incomplete")
    print(f"{AUDIT_COUNT} audits are complete")
