"""A sender is cut off, submits its tickets on time, and restarts on an empty disk before the
on-time limit. The cut ends after the window. In the control, it restarts after the on-time
limit.
"""

import shutil

from support import IS_CONTROL, require
from support.lottery import (
    ON_TIME_END_SLOT,
    START_SLOT,
    TICKETS_PER_VALIDATOR,
    WINDOW_END_SLOT,
    end_partition,
    get_outcomes,
    get_pool_ids,
    start_cluster,
    start_partition,
)


def test_refilled_sender_loses_outcome(cluster):
    start_cluster(cluster)
    sender, *others = cluster.nodes
    cluster.sleep_until(START_SLOT)
    start_partition([sender], others)
    cluster.sleep_until(ON_TIME_END_SLOT - 7)
    ticket_ids = set(get_outcomes(cluster, sender))
    require(len(ticket_ids) == TICKETS_PER_VALIDATOR, f"the sender made {len(ticket_ids)} tickets")
    sender.stop()
    shutil.rmtree(sender.data_directory)
    cluster.sleep_until(ON_TIME_END_SLOT + (1 if IS_CONTROL else -5))
    sender.start()
    cluster.sleep_until(WINDOW_END_SLOT + 5)
    print("during the cut:", list(get_outcomes(cluster, sender).values()))
    end_partition()
    cluster.wait_until_ready([sender])
    cluster.sleep_slots(8)
    outcomes = get_outcomes(cluster, sender)
    lost_ids = ticket_ids - get_pool_ids(cluster, others[0])
    unreported_ids = [each for each in lost_ids if outcomes.get(each, "pending") == "pending"]
    print("failed_tickets_total:", sender.get_metric("failed_tickets_total"))
    assert not unreported_ids, (
        f"{len(unreported_ids)} of {len(lost_ids)} lost tickets have no outcome"
    )
