"""Once the schedule has ended, `status` says that no validator holds a shard, although all six do.

In the control, the authority keeps running.
"""

import signal
from functools import partial

from support import IS_CONTROL, SetupError, require_within
from support.cluster import stop_process
from support.load import certify_files, find_read_error


def test_status_zero_holders_after_schedule_end(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    packages = certify_files(cluster, 6)
    if not IS_CONTROL:
        stop_process(cluster.authority, signal.SIGTERM)
        require_within(
            lambda: cluster.get_status()["has_schedule_ended"], 60, "the schedule has ended", 0.3
        )
    cluster.sleep_slots(10)
    if any(map(partial(find_read_error, cluster), packages)):
        raise SetupError("a package cannot be rebuilt from shards")
    status = cluster.get_status()
    names = ("live_count", "sampled_package_count", "fewest_holders", "recovery_threshold")
    summary = " ".join(f"{name}={status[name]}" for name in names)
    assert status["fewest_holders"] in (6, None), f"every package is readable; {summary}"
