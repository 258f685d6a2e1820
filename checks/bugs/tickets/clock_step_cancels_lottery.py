"""A validator's clock is 45 s ahead for 4 s in the epoch before a lottery, and is then corrected.

It should make its tickets in that lottery, and fetch those that it misses in a partition. With
--control, its clock stays correct. It needs root, for a network namespace.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import IS_CONTROL, require, run_script
from lottery import (
    ON_TIME_END_SLOT,
    START_SLOT,
    TICKETS_PER_VALIDATOR,
    WINDOW_END_SLOT,
    PrivateNetwork,
    get_outcomes,
    get_pool_ids,
    require_all_tickets,
    start_cluster,
)


def run_scenario(cluster):
    network = PrivateNetwork()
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
    network.start_partition([node], cluster.nodes[1:])
    cluster.sleep_until(WINDOW_END_SLOT + 2)
    network.end_partition()
    cluster.sleep_slots(20)
    missing_ids = get_pool_ids(cluster, cluster.nodes[1]) - get_pool_ids(cluster, node)
    require_all_tickets(cluster, cluster.nodes[-1])
    summary = f"it made {own_count} tickets, and lacks {len(missing_ids)} after the partition"
    return own_count < TICKETS_PER_VALIDATOR or missing_ids, summary


run_script(run_scenario)
