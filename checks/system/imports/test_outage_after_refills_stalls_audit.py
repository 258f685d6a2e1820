"""Two of six validators are refilled in turn after a parent's expiry, and then one other stays
down. `follow --audit` must get past the child. In the control that validator stays up.
"""

import json
import shutil

from support import IS_CONTROL, require, wait_until


def test_outage_after_refills_stalls_audit(cluster):
    cluster.start(slot_ms=500, retention_slots=150)
    parent = cluster.submit_file(cluster.create_file(100), core=1).fields
    cluster.sleep_until(parent["retention_end_slot"] - 8)
    arguments = "--import-package", f"{parent['package_hash']}:0"
    child = cluster.submit_file(cluster.create_file(100), *arguments).fields
    cluster.sleep_until(parent["retention_end_slot"] + 25)
    for node in cluster.nodes[:2]:
        node.stop()
        shutil.rmtree(node.data_directory)
        cluster.start_nodes([node])
        is_complete = wait_until(lambda: cluster.get_status()["incomplete_validators"] == [], 20)
        require(is_complete, "incomplete_validators is not empty after 20 s")
    if not IS_CONTROL:
        cluster.nodes[2].stop()
    later = cluster.submit_file(cluster.create_file(100)).fields

    arguments = "--core", 0, "--from-slot", child["anchor_slot"], "--audit"
    result = cluster.run_client("follow", *arguments, timeout_secs=30)
    require(cluster.get_slot() < child["retention_end_slot"], "the child has expired")
    lines = map(json.loads, result.stdout.splitlines())
    verdicts = {each["package_hash"]: each["is_valid"] for each in lines}
    assert later["package_hash"] in verdicts, (
        f"in 30 s, follow --audit gave is_valid {list(verdicts.values())} for two valid packages. {result.last_error}"
    )
