"""A new follower with a slow clock saves an expired cursor, and returns no retained package."""

from support import IS_CONTROL

CLOCK_OFFSET_SECS = 0 if IS_CONTROL else -8 * 3600


def test_slow_clock_expires_new_cursor(cluster):
    cluster.start(slot_ms=6000, retention_slots=7200, horizon_epochs=48, age_secs=24 * 3600)
    package_hash = cluster.submit_file(cluster.create_file(1000)).fields["package_hash"]
    arguments = ("follow", "--core", 0, "--cursor", "cursor")
    first = cluster.run_client(*arguments, timeout_secs=20, clock_offset_secs=CLOCK_OFFSET_SECS)
    if package_hash in first.stdout:
        print("the follower returned the package")
        return
    second = cluster.run_client(*arguments, timeout_secs=20)
    raise AssertionError(
        f"a new follower printed nothing and exited with {first.status}: {first.last_error}; with a correct clock it then exited with {second.status}: {second.last_error}"
    )
