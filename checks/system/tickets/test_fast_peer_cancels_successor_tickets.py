"""One validator's clock is 10 s ahead at the start of the lottery in which a successor first takes
part.

The successor, whose clock is correct, should make its tickets. In the control, all clocks are
correct.
"""

from support import IS_CONTROL
from support.lottery import (
    START_SLOT,
    TICKETS_PER_VALIDATOR,
    WINDOW_END_SLOT,
    get_outcomes,
    require_all_tickets,
    start_cluster_with_replacement,
)


def test_fast_peer_cancels_successor_tickets(cluster):
    start_cluster_with_replacement(cluster, has_fake_clocks=True)
    successor = cluster.nodes[0]
    cluster.nodes[1].set_clock_offset(0 if IS_CONTROL else 10)
    cluster.sleep_until(START_SLOT + 1)
    cluster.nodes[1].set_clock_offset(0)
    cluster.sleep_until(WINDOW_END_SLOT + 1)
    outcomes = list(get_outcomes(cluster, successor).values())
    failed_count = successor.get_metric("failed_tickets_total")
    require_all_tickets(cluster, cluster.nodes[-1])
    summary = f"own tickets: {outcomes}, coreguard_failed_tickets_total: {failed_count}"
    assert len(outcomes) >= TICKETS_PER_VALIDATOR, summary
