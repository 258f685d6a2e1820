"""A sender's clock is 25 s ahead for 3 s at the start of the window, and is then corrected.

Its outcomes should match the pools. In the control, its clock stays correct.
"""

from support import IS_CONTROL, require
from support.lottery import (
    TICKETS_PER_VALIDATOR,
    WINDOW_END_SLOT,
    WINDOW_START_SLOT,
    get_outcomes,
    get_pool_ids,
    start_cluster,
)


def test_clock_step_fails_tickets(cluster):
    start_cluster(cluster, has_fake_clocks=True)
    sender = cluster.nodes[0]
    cluster.sleep_until(WINDOW_START_SLOT + 2)
    sender.set_clock_offset(0 if IS_CONTROL else 25)
    cluster.sleep_slots(3)
    sender.set_clock_offset(0)
    cluster.sleep_until(WINDOW_END_SLOT - 1)
    pooled_ids = set.intersection(*[get_pool_ids(cluster, node) for node in cluster.nodes])
    cluster.sleep_until(WINDOW_END_SLOT + 1)
    outcomes = get_outcomes(cluster, sender)
    require(len(outcomes) == TICKETS_PER_VALIDATOR, f"the sender has {len(outcomes)} tickets")
    summary = f"{list(outcomes.values())}; {len(pooled_ids & set(outcomes))} are in every pool"
    assert set(outcomes.values()) == {"delivered"}, summary
