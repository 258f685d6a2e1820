"""All six validators are upgraded at once, and restart in their first slots. They must delete a
package when it expires. With --control they do not restart. It needs PREVIOUS_RELEASES."""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
sys.path.insert(0, str(Path(__file__).parents[1] / "durability"))
sys.path.insert(0, str(Path(__file__).parents[1] / "upgrade"))
from coreguard import Network, verify_receipt
from harness import IS_CONTROL, require, run_script
from releases import select_release, start_upgraded
from shard_probe import list_unserved

RETENTION_SLOTS = 100
UPGRADE_SLOT = 80
# Covers the signing window, the downtime and the usual delay of deletion.
MARGIN_SLOTS = 70


def run_first_start(cluster, nodes):
    for node in nodes:
        start_upgraded(node)
    cluster.sleep_slots(3)
    for node in nodes:
        node.process.send_signal(signal.SIGTERM)
    for node in nodes:
        node.process.wait(30)


def run_scenario(cluster):
    select_release("5c6e8ca")
    cluster.start(slot_ms=500, retention_slots=RETENTION_SLOTS)
    path, nodes = cluster.create_file(100_000), cluster.nodes
    require(cluster.submit_file(path).status == 0, "the submission failed")
    contents = Path(f"{path}.receipt").read_bytes()
    report = verify_receipt(Network.load(cluster.network_path), contents).report
    cluster.sleep_until(UPGRADE_SLOT)
    for node in nodes:
        node.stop(signal.SIGTERM)
    if not IS_CONTROL:
        run_first_start(cluster, nodes)
    for node in nodes:
        start_upgraded(node)
    cluster.wait_until_ready(nodes)
    print(f"ready in slot {cluster.get_slot():.0f}")
    cluster.sleep_until(report.anchor_slot + RETENTION_SLOTS + MARGIN_SLOTS)
    saved_count = sum((node.data_directory / "state/running-time").exists() for node in nodes)
    print(f"{saved_count} validators have state/running-time")
    numbers = [node.number for node in nodes if not list_unserved(cluster, node, [report])]
    return numbers, f"validators that serve the shard in slot {cluster.get_slot():.0f}: {numbers}"


run_script(run_scenario)
