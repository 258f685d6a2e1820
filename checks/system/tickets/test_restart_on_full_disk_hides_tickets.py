"""A sender crashes during the window, and restarts after it on an intact but full disk.

It should show its pool and the outcomes of its tickets. In the control, the disk has room.
"""

from support import IS_CONTROL, require
from support.lottery import (
    ON_TIME_END_SLOT,
    TICKETS_PER_VALIDATOR,
    WINDOW_END_SLOT,
    get_outcomes,
    start_cluster_with_small_disk,
)


def test_restart_on_full_disk_hides_tickets(cluster):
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
        failed_count = sender.get_metric("failed_tickets_total")
        require(failed_count is not None, "the sender did not start")
        result = cluster.run_client("tickets", "--key", sender.key_path)
    answer = result.last_error if result.status else result.fields["own_tickets"]
    has_bug = result.status != 0 or len(answer) < TICKETS_PER_VALIDATOR
    assert not has_bug, f"{answer}; coreguard_failed_tickets_total: {failed_count}"
