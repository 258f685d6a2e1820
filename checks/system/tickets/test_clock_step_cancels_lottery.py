"""A validator's clock is 45 s ahead for 4 s in the epoch before a lottery, and is then corrected.

It should make its tickets in that lottery, and fetch those that it misses in a partition. In the
control, its clock stays correct.
"""

from support import IS_CONTROL, require
from support.lottery import (
    ON_TIME_END_SLOT,
    START_SLOT,
    TICKETS_PER_VALIDATOR,
    WINDOW_END_SLOT,
    end_partition,
    get_outcomes,
    get_pool_ids,
    require_all_tickets,
    start_cluster,
    start_partition,
)


def test_clock_step_cancels_lottery(cluster):
    start_cluster(cluster, first_slot=35, has_fake_clocks=True)
    node = cluster.nodes[0]
    cluster.sleep_until(START_SLOT - 15)
    node.set_clock_offset(0 if IS_CONTROL else 45)
    cluster.sleep_slots(4)
    node.set_clock_offset(0)
    cluster.sleep_until(START_SLOT)
    require(node.is_ready(), "the validator is not ready after the correction")
    cluster.sleep_until(ON_TIME_END_SLOT)
    own_count = len(get_outcomes(cluster, node))
    start_partition([node], cluster.nodes[1:])
    cluster.sleep_until(WINDOW_END_SLOT + 2)
    end_partition()
    cluster.sleep_slots(20)
    missing_ids = get_pool_ids(cluster, cluster.nodes[1]) - get_pool_ids(cluster, node)
    require_all_tickets(cluster, cluster.nodes[-1])
    summary = f"it made {own_count} tickets, and lacks {len(missing_ids)} after the partition"
    assert own_count >= TICKETS_PER_VALIDATOR and not missing_ids, summary
