"""A validator starts with its clock one day ahead, and the clock is corrected 3 s later.

It should make tickets in the next lottery. In the control, it starts with a correct clock.
"""

import signal

from support import IS_CONTROL, require
from support.lottery import (
    START_SLOT,
    TICKETS_PER_VALIDATOR,
    WINDOW_END_SLOT,
    get_outcomes,
    require_all_tickets,
    start_cluster,
)


def test_fast_clock_at_start_stops_tickets(cluster):
    start_cluster(cluster, first_slot=35, has_fake_clocks=True)
    node = cluster.nodes[0]
    node.stop(signal.SIGTERM)
    node.set_clock_offset(0 if IS_CONTROL else 86_400)
    node.start()
    cluster.sleep_slots(3)
    node.set_clock_offset(0)
    cluster.sleep_until(START_SLOT)
    require(node.is_ready(), "the validator is not ready after the correction")
    cluster.sleep_until(WINDOW_END_SLOT + 1)
    outcomes = list(get_outcomes(cluster, node).values())
    failed_count = node.get_metric("failed_tickets_total")
    require_all_tickets(cluster, cluster.nodes[-1])
    summary = f"own tickets: {outcomes}, coreguard_failed_tickets_total: {failed_count}"
    assert len(outcomes) >= TICKETS_PER_VALIDATOR, summary
