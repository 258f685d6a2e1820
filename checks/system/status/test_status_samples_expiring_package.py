"""On a healthy network that is older than its retention, `status` sometimes reports 0 holders.

It runs `status` in a loop under load, with no fault. In the control, retention is 28 days.
"""

import time
from collections import Counter

from support import IS_CONTROL
from support.load import run_load


def test_status_samples_expiring_package(cluster):
    cluster.start(
        slot_ms=500,
        epoch_slots=10,
        rotation_slots=5,
        horizon_epochs=2,
        retention_slots=403200 if IS_CONTROL else 40,
    )
    holder_counts = Counter()
    with run_load(cluster):
        cluster.sleep_slots(60)
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            status = cluster.get_status()
            holder_counts[status["fewest_holders"]] += 1
    has_bug = any(
        each is not None and each < status["recovery_threshold"] for each in holder_counts
    )
    assert not has_bug, f"runs of `status` by fewest_holders: {dict(holder_counts)}"
