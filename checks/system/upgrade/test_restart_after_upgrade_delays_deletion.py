"""All six validators are upgraded at once, and restart in their first slots. They must delete a
package when it expires. In the control they do not restart.
"""

import signal

from support import BINARY, IS_CONTROL, get_release_binary, require
from support.shard_probe import list_unserved

RETENTION_SLOTS = 100
UPGRADE_SLOT = 80
# Covers the signing window, the downtime and the usual delay of deletion.
MARGIN_SLOTS = 70


def run_first_start(cluster, nodes):
    for node in nodes:
        node.start(BINARY)
    cluster.sleep_slots(3)
    for node in nodes:
        node.process.send_signal(signal.SIGTERM)
    for node in nodes:
        node.process.wait(30)


def test_restart_after_upgrade_delays_deletion(cluster):
    cluster.binary = get_release_binary("5c6e8ca")
    cluster.start(slot_ms=500, retention_slots=RETENTION_SLOTS)
    path, nodes = cluster.create_file(100_000), cluster.nodes
    require(cluster.submit_file(path).status == 0, "the submission failed")
    report = cluster.read_report(path)
    cluster.sleep_until(UPGRADE_SLOT)
    for node in nodes:
        node.stop(signal.SIGTERM)
    if not IS_CONTROL:
        run_first_start(cluster, nodes)
    for node in nodes:
        node.start(BINARY)
    cluster.wait_until_ready(nodes)
    print(f"ready in slot {cluster.get_slot():.0f}")
    cluster.sleep_until(report.anchor_slot + RETENTION_SLOTS + MARGIN_SLOTS)
    saved_count = sum((node.data_directory / "state/running-time").exists() for node in nodes)
    print(f"{saved_count} validators have state/running-time")
    numbers = [node.number for node in nodes if not list_unserved(cluster, node, [report])]
    assert not numbers, (
        f"validators that serve the shard in slot {cluster.get_slot():.0f}: {numbers}"
    )
