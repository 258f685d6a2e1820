"""`audit`, `follow --audit` and `submit` blame honest guarantors for an import from an uncertified
parent.

During a loss of quorum, a parent is guaranteed but not certified. After the outage, a child imports
from it by package hash and gets a receipt. Then the parent's two signers stop: 2 of 9 validators.
In the control, two other validators stop.
"""

import re
import signal

from support import BINARY, IS_CONTROL, require, wait_until
from support.pipelining import read_packages

VALIDATOR_COUNT = 9
ROTATION_SLOTS = 10


def test_audit_blames_honest_guarantors(cluster):
    cluster.start(slot_ms=1000, rotation_slots=ROTATION_SLOTS, validator_count=VALIDATOR_COUNT)
    rotation_start = (int(cluster.get_slot()) // ROTATION_SLOTS + 1) * ROTATION_SLOTS
    cluster.sleep_until(rotation_start + 1 + 0.01)
    signers = cluster.publish_file("probe", byte_count=5).fields["signers"][:2]
    others = [index for index in range(VALIDATOR_COUNT) if index not in signers]
    for index in others:
        cluster.nodes[index].process.send_signal(signal.SIGSTOP)
    (cluster.directory / "parent").write_bytes(b"parent")
    result = cluster.run_client(
        "submit",
        "--key",
        "builder-0.key",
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
        result.status == 1 and ": guaranteed" in result.stderr,
        f"the parent is not guaranteed: {result.stderr}",
    )
    parent_hash = re.search(r"package (0x\w+)", result.stderr)[1]
    # The parent's distribution window ends seven slots after its rotation.
    cluster.sleep_until(rotation_start + ROTATION_SLOTS + 8 + 0.01)
    for node in cluster.nodes:
        node.process.send_signal(signal.SIGCONT)

    # Standard output is full, so the first run writes the receipt but keeps its journal.
    (cluster.directory / "child").write_bytes(b"child")
    child_arguments = (
        "submit",
        "--key",
        "builder-0.key",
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
        result = cluster.run_client(*child_arguments, stdout=full_device, timeout_secs=120)
    if not (cluster.directory / "child.receipt").exists():
        print(f"the child got no receipt: {result.stderr.strip().splitlines()[-2:]}")
        return
    cluster.sleep_slots(35)
    require(
        cluster.run_client("audit", "--receipt", "child.receipt").fields["is_valid"],
        "the first audit failed",
    )

    for index in others[:2] if IS_CONTROL else signers:
        cluster.nodes[index].stop()
    audit = cluster.run_client("audit", "--receipt", "child.receipt")
    print(f"audit: exit {audit.status}, stderr {audit.stderr.strip()!r}")
    resumed = cluster.run_client(*child_arguments)
    print(
        f"resumed submit: exit {resumed.status}, stderr {resumed.stderr.partition('error: ')[2]!r}"
    )
    is_mismatch = "ReportMismatch" in resumed.stderr
    log_path = cluster.directory / "follow.log"
    cluster.spawn_process(
        [BINARY, "follow", "--network", "network.json", "--json", "--core", 0, "--audit"], log_path
    )

    def list_verdicts():
        packages = read_packages(log_path)
        return [each["is_valid"] for each in packages if each.get("import_count")]

    wait_until(list_verdicts, 30)
    assert not is_mismatch and False not in list_verdicts(), (
        f"for the honest child, `follow --audit` gives is_valid {list_verdicts()}; the resumed submit gives ReportMismatch: {is_mismatch}"
    )
