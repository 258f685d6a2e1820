"""Takeovers in consecutive epochs, at which both the predecessor and the successor are down."""

import re
import signal

from . import require, wait_until


def run_silent_takeovers(cluster, count):
    """Certifies a package, and replaces the first `count` validators. Each successor copies its
    shard before its term. Returns the package hash and the predecessors. They and the successors
    are down."""
    cluster.start(slot_ms=500, epoch_slots=30, rotation_slots=5, horizon_epochs=2)
    package_hash = cluster.submit_file(cluster.create_file(1000)).fields["package_hash"]
    cluster.authority.kill()
    cluster.authority.wait()
    predecessors = [cluster.replace_validator(index) for index in range(count)]
    log_path, first_epochs = cluster.directory / "authority.log", []
    # Each longer horizon adds records, and each record replaces one validator.
    for cluster.horizon_epochs in [*range(4, 3 + count), 100]:
        cluster.authority.kill()
        cluster.authority.wait()
        log_path.unlink()
        cluster.start_authority("--ignore-incomplete-successors")
        match = wait_until(lambda: re.search(r"first_epoch=(\d+)", log_path.read_text()), 20)
        require(match, "the authority signed no record")
        cluster.sleep_slots(3)
        first_epochs += map(int, re.findall(r"first_epoch=(\d+)", log_path.read_text()))
    first_epochs = first_epochs[:count]
    print(f"takeovers in the epochs {first_epochs}")
    for index, epoch in enumerate(first_epochs):
        cluster.sleep_until(epoch * cluster.epoch_slots - 3)
        successor = cluster.nodes[index]
        counts = [successor.get_metric(f"{name}") for name in ("unsynced_slots", "missing_shards")]
        require(counts == [0, 0], f"successor {index} is incomplete before its term: {counts}")
        successor.stop(signal.SIGTERM)
    for node in predecessors:
        node.stop(signal.SIGTERM)
    cluster.sleep_slots(6)
    return package_hash, predecessors


def list_certified(cluster, package_hash):
    """Returns `is_certified` of each entry that `list` has for `package_hash`, or its error."""
    result = cluster.run_client("list", "--core", 0, timeout_secs=20)
    if result.status != 0:
        return result.last_error
    packages = result.fields["packages"]
    return [each["is_certified"] for each in packages if each["package_hash"] == package_hash]
