"""A validator that was down restarts with a full disk in the last 2% of the window.

It is reachable by the definition, so no sender should report `Delivered` for a ticket that it
lacks. In the control, it restarts at 92% of the window, early enough to store the tickets in
the space that its log has reserved.
"""

from support import IS_CONTROL, require
from support.lottery import (
    DECISION_SLOT,
    TICKETS_PER_VALIDATOR,
    WINDOW_END_SLOT,
    WINDOW_START_SLOT,
    get_outcomes,
    get_pool_ids,
    start_cluster_with_small_disk,
)


def test_delivered_omits_reachable_validator(cluster):
    with start_cluster_with_small_disk(cluster) as disk:
        node, *senders = cluster.nodes
        cluster.sleep_until(WINDOW_START_SLOT - 0.5)
        node.stop()
        disk.fill()
        cluster.sleep_until(DECISION_SLOT - 1.2 if IS_CONTROL else DECISION_SLOT)
        node.start()
        cluster.sleep_until(WINDOW_END_SLOT - 0.1)
        peer_count = node.get_metric("connected_validators")
        require(peer_count, "it has no peer before the end of the window")
        require(cluster.get_slot() < WINDOW_END_SLOT, "the metrics came after the window's end")
        cluster.sleep_slots(2)
        outcomes = [each for sender in senders for each in get_outcomes(cluster, sender).items()]
        # After the later restart, the pool may have tickets that it has fetched since the window.
        stored_ids = get_pool_ids(cluster, node) if IS_CONTROL else set()
    delivered_ids = {ticket_id for ticket_id, outcome in outcomes if outcome == "delivered"}
    delivered_count = len(delivered_ids - stored_ids)
    # Only the senders that it had not reached may report `Delivered`.
    max_count = int(len(senders) - peer_count) * TICKETS_PER_VALIDATOR
    summary = f"{delivered_count} tickets count as delivered, expected at most {max_count}"
    assert delivered_count <= max_count, summary
