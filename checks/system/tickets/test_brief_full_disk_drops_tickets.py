"""A validator's disk is full for 3 s while it proves its tickets, before the window starts.

It should submit them once there is room. In the control, the disk is full for 3 s after the
submission.
"""

from support import IS_CONTROL
from support.lottery import (
    START_SLOT,
    TICKETS_PER_VALIDATOR,
    WINDOW_END_SLOT,
    WINDOW_START_SLOT,
    get_outcomes,
    require_all_tickets,
    start_cluster_with_small_disk,
)


def test_brief_full_disk_drops_tickets(cluster):
    with start_cluster_with_small_disk(cluster) as disk:
        cluster.sleep_until(WINDOW_START_SLOT + 5 if IS_CONTROL else START_SLOT + 0.5)
        disk.fill()
        cluster.sleep_slots(3)
        disk.free()
        cluster.sleep_until(WINDOW_END_SLOT + 1)
        outcomes = list(get_outcomes(cluster, cluster.nodes[0]).values())
        failed_count = cluster.nodes[0].get_metric("failed_tickets_total")
    require_all_tickets(cluster, cluster.nodes[-1])
    summary = f"own tickets: {outcomes}, coreguard_failed_tickets_total: {failed_count}"
    assert len(outcomes) >= TICKETS_PER_VALIDATOR, summary
