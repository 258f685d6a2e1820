"""A new follower with a slow clock saves an expired cursor, and returns no retained package."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import IS_CONTROL, run_script

CLOCK_OFFSET_SECS = 0 if IS_CONTROL else -8 * 3600


def run_scenario(cluster):
    cluster.start(slot_ms=6000, retention_slots=7200, horizon_epochs=48, age_secs=24 * 3600)
    package_hash = cluster.submit_file(cluster.create_file(1000)).fields["package_hash"]
    arguments = ("follow", "--core", 0, "--cursor", "cursor")
    first = cluster.run_client(*arguments, timeout_secs=20, clock_offset_secs=CLOCK_OFFSET_SECS)
    if package_hash in first.stdout:
        return False, "the follower returned the package"
    second = cluster.run_client(*arguments, timeout_secs=20)
    return True, (
        f"a new follower printed nothing and exited with {first.status}: {first.last_error}; "
        f"with a correct clock it then exited with {second.status}: {second.last_error}"
    )


run_script(run_scenario)
