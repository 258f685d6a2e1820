"""A validator's disk is full for 3 s while it proves its tickets, before the window starts.

It should submit them once there is room. With --control, the disk is full for 3 s after the
submission. It needs root, for a tmpfs.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import IS_CONTROL, run_script
from lottery import (
    START_SLOT,
    TICKETS_PER_VALIDATOR,
    WINDOW_END_SLOT,
    WINDOW_START_SLOT,
    get_outcomes,
    require_all_tickets,
    start_cluster_with_small_disk,
)


def run_scenario(cluster):
    with start_cluster_with_small_disk(cluster) as disk:
        cluster.sleep_until(WINDOW_START_SLOT + 5 if IS_CONTROL else START_SLOT + 0.5)
        disk.fill()
        cluster.sleep_slots(3)
        disk.free()
        cluster.sleep_until(WINDOW_END_SLOT + 1)
        outcomes = list(get_outcomes(cluster, cluster.nodes[0]).values())
        failed_count = cluster.nodes[0].get_metric("coreguard_failed_tickets_total")
    require_all_tickets(cluster, cluster.nodes[-1])
    summary = f"own tickets: {outcomes}, coreguard_failed_tickets_total: {failed_count}"
    return len(outcomes) < TICKETS_PER_VALIDATOR, summary


run_script(run_scenario)
