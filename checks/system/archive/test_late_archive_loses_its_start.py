"""An archive starts after its core's first events were deleted, and its own events are deleted too.

Then `--verify` is stopped, or the progress object is damaged. The control does neither.
"""

from support import BINARY, IS_CONTROL, require, require_within

ARCHIVE = ["archive", "--core", 0, "--store", "store", "--once"]
OLD_COUNT, NEW_COUNT = 20, 3


def publish_packages(cluster, count):
    """Returns the slot after which the validators have deleted their events."""
    receipts = [cluster.submit_file(cluster.create_file(100)).fields for _ in range(count)]
    return receipts[-1]["anchor_slot"] + 100


def follow_archive(cluster):
    arguments = ["follow", "--final", "--archive", "store", "--core", 0]
    return cluster.run_client(*arguments, timeout_secs=8)


def create_late_archive(cluster):
    """Returns the path of its progress."""
    cluster.start(slot_ms=500, retention_slots=30)
    cluster.sleep_until(publish_packages(cluster, OLD_COUNT))
    cluster.run_client(*ARCHIVE)
    deletion_slot = publish_packages(cluster, NEW_COUNT)
    cluster.sleep_slots(10)
    require(cluster.run_client(*ARCHIVE).fields["copied_count"] == NEW_COUNT, "too few copies")
    cluster.sleep_until(deletion_slot)
    require(len(follow_archive(cluster).stdout.splitlines()) == NEW_COUNT, "follow has failed")
    return next(cluster.directory.glob("store/*/cores/0/progress"))


def test_late_archive_loses_its_start_in_verification(cluster):
    path = create_late_archive(cluster)
    if not IS_CONTROL:
        original = path.read_bytes()
        command = [BINARY, *ARCHIVE, "--verify", "--network", "network.json"]
        process = cluster.spawn_process(command, cluster.directory / "verify.log")
        require_within(lambda: path.read_bytes() != original, 20, "--verify has begun", 0.001)
        process.terminate()
        process.wait()
    result = follow_archive(cluster)
    assert len(result.stdout.splitlines()) == NEW_COUNT, result.last_error


def test_late_archive_loses_its_start_with_damaged_progress(cluster):
    path = create_late_archive(cluster)
    if not IS_CONTROL:
        path.write_bytes(path.read_bytes()[:-1])
    cluster.run_client(*ARCHIVE)
    gaps = cluster.run_client(*ARCHIVE).fields["cores"][0]["lost_events"]
    result = follow_archive(cluster)
    assert len(result.stdout.splitlines()) == NEW_COUNT, f"gaps {gaps}; {result.last_error}"
