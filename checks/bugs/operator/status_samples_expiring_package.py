"""On a healthy network that is older than its retention, `status` sometimes reports 0 holders.

It runs `status` in a loop under load, with no fault. With --control, retention is 28 days.
"""

import time
from collections import Counter

from harness import IS_CONTROL, run_scenario


def poll_status(cluster):
    cluster.create_network(retention_slots=403_200 if IS_CONTROL else 40)
    cluster.start_network()
    holder_counts = Counter()
    with cluster.run_load():
        cluster.sleep_slots(60)
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            status = cluster.get_status()
            holder_counts[status["fewest_holders"]] += 1
    has_bug = any(
        each is not None and each < status["recovery_threshold"] for each in holder_counts
    )
    return has_bug, f"runs of `status` by fewest_holders: {dict(holder_counts)}"


run_scenario(poll_status)
