"""`follow --audit` passes an importer unaudited because one validator is down for some seconds."""

import json
import shutil
import time

from support import BINARY, IS_CONTROL, require, wait_until

OUTAGE_SECS = 15


def test_outage_leaves_import_unaudited(cluster):
    cluster.start(slot_ms=500, rotation_slots=5, retention_slots=120)
    parent = cluster.submit_file(cluster.create_file(10_000)).fields
    cluster.sleep_until(parent["retention_end_slot"] - 6)
    import_arguments = ["--import", f"{parent['segments_root']}:0"]
    child = cluster.submit_file(cluster.create_file(10_000), *import_arguments, core=1).fields
    cluster.sleep_until(parent["retention_end_slot"] + 12)

    for node in cluster.nodes[1:3]:
        node.stop()
        shutil.rmtree(node.data_directory)
        cluster.start_nodes([node])
        is_whole = wait_until(lambda: not cluster.get_status()["incomplete_validators"], 15)
        require(is_whole, f"validator {node.number} is incomplete after 15 s")

    def require_valid_audit():
        audit = cluster.run_client("audit", "--package", child["package_hash"]).fields
        require(audit["is_valid"], f"the audit with all validators up gives {audit}")

    require_valid_audit()
    stopped_nodes = [] if IS_CONTROL else cluster.nodes[5:]
    for node in stopped_nodes:
        node.stop()
    log_path = cluster.directory / "follow.log"
    command = [BINARY, "follow", "--network", "network.json", "--core", 1, "--audit", "--json"]
    cluster.spawn_process(command, log_path)
    time.sleep(OUTAGE_SECS)
    cluster.start_nodes(stopped_nodes)

    def find_line():
        lines = log_path.read_text().splitlines()
        return next((json.loads(line) for line in lines if '"is_valid"' in line), None)

    line = wait_until(find_line, 20)
    require(line, "follow printed no package")
    require_valid_audit()
    assert line["is_valid"] is True, (
        f"follow --audit printed is_valid {json.dumps(line['is_valid'])}; audit gives true before and after it"
    )
