"""A validator whose intact disk is read-only does not start, so it serves no read.

Four data directories become read-only bind mounts during a restart. In the control the bind mounts
are writable.
"""

import signal
import subprocess
import time

import pytest

from support import IS_CONTROL


@pytest.mark.ci
def test_read_only_disk_serves_nothing(cluster):
    cluster.start(slot_ms=500, rotation_slots=6)
    cluster.publish_file("block").require_success()
    time.sleep(2)
    for node in cluster.nodes[:4]:
        node.stop(signal.SIGTERM)
        options = "bind" if IS_CONTROL else "bind,ro"
        subprocess.run(["mount", "-o", options, *[node.data_directory] * 2], check=True)
        node.start()
    time.sleep(5)
    exit_codes = [node.process.poll() for node in cluster.nodes]
    print("log:", (cluster.nodes[0].directory / "node.log").read_text().splitlines()[-1])
    selector = ["--receipt", "block.receipt", "--from-shards"]
    is_intact, _ = cluster.fetch_file("block", *selector, timeout_secs=15)
    assert is_intact, f"exit codes: {exit_codes}; the package is readable: {is_intact}"
