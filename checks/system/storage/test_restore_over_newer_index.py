"""A snapshot is copied over the data directory, whose newer index run remains. The validator is
called whole while it lacks thousands of shards. In the control the directory is removed first.
"""

import asyncio
import shutil
import signal

from support import IS_CONTROL, require, wait_until
from support.small_packages import submit_packages

# The scrub needs over 10 s for their shards, before it reaches a lost entry.
LARGE_PACKAGE_COUNT = 24


def test_restore_over_newer_index(cluster):
    cluster.start(slot_ms=100, rotation_slots=50)
    for index in range(LARGE_PACKAGE_COUNT):
        path = cluster.create_file(6_000_000)
        require(cluster.submit_file(path, core=index % 2).fields, "no receipt")
        path.unlink()
    node = cluster.nodes[0]
    # A paused process leaves what an atomic snapshot of its file system would hold.
    node.process.send_signal(signal.SIGSTOP)
    shutil.copytree(node.data_directory, node.directory / "backup")
    node.process.send_signal(signal.SIGCONT)
    while not any((node.data_directory / "index").iterdir()):
        asyncio.run(submit_packages(cluster, 200))

    node.stop(signal.SIGTERM)
    if IS_CONTROL:
        shutil.rmtree(node.data_directory)
    shutil.copytree(node.directory / "backup", node.data_directory, dirs_exist_ok=True)
    # The scrub would otherwise resume at a random position, perhaps next to a lost entry.
    (node.data_directory / "state/scrub").unlink(missing_ok=True)
    cluster.start_nodes([node])

    def is_whole():
        status = cluster.get_status("--samples", 0)
        return not status["incomplete_validators"] + status["unreachable_validators"]

    require(wait_until(is_whole, 90), "validator 0 stays incomplete")
    first_bytes = node.get_metric("restored_bytes_total")
    cluster.sleep_slots(300)
    late_bytes = node.get_metric("restored_bytes_total") - first_bytes
    summary = f"whole after restoring {first_bytes:.0f} bytes, then restored {late_bytes:.0f} more"
    assert late_bytes <= 0, summary
