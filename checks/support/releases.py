"""The rolling upgrade of a cluster whose `binary` is an earlier release."""

import signal

from . import BINARY, require_within


def upgrade_node(node):
    node.stop(signal.SIGTERM)
    node.start(BINARY)


def wait_for_next_batch(cluster):
    """Step 2 of the operator guide's rolling upgrade."""

    def is_healthy():
        fields = cluster.get_status()
        names = "unreachable", "syncing", "failing_disk"
        return not any(fields.get(f"{name}_validators") for name in names)

    require_within(is_healthy, 30, "all validators are up")
