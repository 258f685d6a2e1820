"""A sender crashes during the window, and restarts after it on an intact but full disk.

It should show its pool and the outcomes of its tickets. With --control, the disk has room.
It needs root, for a tmpfs.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import IS_CONTROL, require, run_script
from lottery import (
    ON_TIME_END_SLOT,
    TICKETS_PER_VALIDATOR,
    WINDOW_END_SLOT,
    get_outcomes,
    start_cluster_with_small_disk,
)


def run_scenario(cluster):
    with start_cluster_with_small_disk(cluster) as disk:
        sender = cluster.nodes[0]
        cluster.sleep_until(ON_TIME_END_SLOT)
        require("pending" in get_outcomes(cluster, sender).values(), "no ticket is pending")
        sender.stop()
        if not IS_CONTROL:
            disk.fill()
        cluster.sleep_until(WINDOW_END_SLOT + 1)
        sender.start()
        cluster.sleep_slots(10)
        failed_count = sender.get_metric("coreguard_failed_tickets_total")
        require(failed_count is not None, "the sender did not start")
        result = cluster.run_client("tickets", "--key", sender.key_path)
    answer = result.last_error if result.status else result.fields["own_tickets"]
    has_bug = result.status != 0 or len(answer) < TICKETS_PER_VALIDATOR
    return has_bug, f"{answer}; coreguard_failed_tickets_total: {failed_count}"


run_script(run_scenario)
