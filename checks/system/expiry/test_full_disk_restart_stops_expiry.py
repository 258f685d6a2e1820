"""Validator 0's disk is full, and it restarts every 20 slots. It keeps its section for three
retention periods, and so never becomes writable. In the control it restarts as often on a disk
with room.
"""

import signal
import subprocess
from contextlib import suppress

from support import IS_CONTROL, require, wait_until

RETENTION_SLOTS = 60
RESTART_INTERVAL_SLOTS = 20


def mount_disk(nodes):
    nodes[0].data_directory.mkdir()
    command = ["mount", "-t", "tmpfs", "-o", "size=16m", "disk", nodes[0].data_directory]
    subprocess.run(command, check=True)


def test_full_disk_restart_stops_expiry(cluster):
    cluster.start(slot_ms=500, retention_slots=RETENTION_SLOTS, prepare_nodes=mount_disk)
    node = cluster.nodes[0]
    package = cluster.submit_file(cluster.create_file(6_000_000)).fields
    require(wait_until(lambda: node.get_disk_bytes() > 1_000_000, 10), "no shard is stored")
    node.stop(signal.SIGTERM)
    if not IS_CONTROL:
        with suppress(OSError), open(node.data_directory / "other", "wb", 0) as file:
            while True:
                file.write(bytes(4096))
    end_slot = package["retention_end_slot"] + 2 * RETENTION_SLOTS
    has_section = True
    while has_section and cluster.get_slot() < end_slot:
        node.start()
        cluster.sleep_slots(RESTART_INTERVAL_SLOTS)
        has_section = (node.data_directory / "sections/00000001").exists()
        is_ready = node.is_ready()
        node.stop(signal.SIGTERM)
    subprocess.run(["umount", node.data_directory], check=True)
    assert not has_section, (
        f"retention ended in slot {package['retention_end_slot']}; in slot {cluster.get_slot():.0f} the section exists: {has_section}, and the validator is ready: {is_ready}"
    )
