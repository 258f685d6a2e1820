"""Three of six validators are refilled in turn after a parent's expiry. Another is down for 30 s
while `follow --audit` reaches the child, which must get a verdict. In the control it stays up.
"""

import json
import shutil

from support import BINARY, IS_CONTROL, require, wait_until


def test_short_outage_skips_audit(cluster):
    cluster.start(slot_ms=500, retention_slots=170)
    parent = cluster.submit_file(cluster.create_file(100), core=1).fields
    cluster.sleep_until(parent["retention_end_slot"] - 8)
    arguments = "--import-package", f"{parent['package_hash']}:0"
    child = cluster.submit_file(cluster.create_file(100), *arguments).fields
    cluster.sleep_until(parent["retention_end_slot"] + 30)
    for node in cluster.nodes[:3]:
        node.stop()
        shutil.rmtree(node.data_directory)
        cluster.start_nodes([node])
        is_complete = wait_until(lambda: cluster.get_status()["incomplete_validators"] == [], 20)
        require(is_complete, "incomplete_validators is not empty after 20 s")

    stopped_nodes = [] if IS_CONTROL else cluster.nodes[3:4]
    for node in stopped_nodes:
        node.stop()
    log_path = cluster.directory / "follow.log"
    command = [BINARY, "follow", "--network", "network.json", "--core", 0, "--from-slot"]
    cluster.spawn_process([*command, child["anchor_slot"], "--audit", "--json"], log_path)

    def read_verdicts():
        lines = log_path.read_text().splitlines()
        return [json.loads(line)["is_valid"] for line in lines if '"is_valid"' in line]

    wait_until(read_verdicts, 30)
    cluster.start_nodes(stopped_nodes)
    verdicts = wait_until(read_verdicts, 20)
    require(verdicts, f"follow printed no package: {log_path.read_text()[-300:]}")
    audit = cluster.run_client("audit", "--package", child["package_hash"])
    require(audit.status == 0, f"audit fails with all validators up: {audit.last_error}")
    assert verdicts == [True], f"follow --audit gave is_valid {verdicts} for a valid package"
