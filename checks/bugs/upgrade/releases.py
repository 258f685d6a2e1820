"""Selects the binary of the processes that the harness starts next.

Environment: PREVIOUS_RELEASES is a directory with COMMIT/coreguard, as for `checks/run-all`.
"""

import os
import signal
from pathlib import Path

import harness

NEW_BINARY = harness.BINARY


def select_release(commit):
    path = Path(os.environ.get("PREVIOUS_RELEASES", ""), commit, "coreguard").resolve()
    harness.require(path.is_file(), f"PREVIOUS_RELEASES has no {commit}/coreguard")
    harness.BINARY = str(path)


def start_upgraded(node):
    old_binary, harness.BINARY = harness.BINARY, NEW_BINARY
    node.start()
    harness.BINARY = old_binary


def upgrade_node(node):
    node.stop(signal.SIGTERM)
    start_upgraded(node)


def wait_for_next_batch(cluster):
    """Step 2 of the operator guide's rolling upgrade."""

    def is_healthy():
        fields = cluster.get_status()
        names = "unreachable", "syncing", "failing_disk"
        return not any(fields.get(f"{name}_validators") for name in names)

    harness.require(harness.wait_until(is_healthy, 30), "validators are down after 30 s")
