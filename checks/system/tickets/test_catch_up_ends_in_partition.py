"""Four of 15 validators are cut off from the others, but not from each other, during a lottery.

They should fetch the missing tickets once the partition ends. In the control, three are cut off.
"""

from support import IS_CONTROL, require
from support.lottery import (
    MERGE_END_SLOT,
    WINDOW_START_SLOT,
    end_partition,
    get_outcomes,
    get_pool_ids,
    start_cluster,
    start_partition,
)


def test_catch_up_ends_in_partition(cluster):
    start_cluster(cluster, validator_count=15)
    minority_count = 3 if IS_CONTROL else 4
    minority, majority = cluster.nodes[:minority_count], cluster.nodes[minority_count:]
    cluster.sleep_until(WINDOW_START_SLOT)
    start_partition(minority, majority)
    cluster.sleep_until(MERGE_END_SLOT + 5)
    end_partition()
    outcomes = [each for node in majority for each in get_outcomes(cluster, node).items()]
    delivered_ids = {ticket_id for ticket_id, outcome in outcomes if outcome == "delivered"}
    require(delivered_ids, "the majority delivered no ticket")
    cluster.wait_until_ready(cluster.nodes)
    cluster.sleep_slots(20)
    missing_counts = [len(delivered_ids - get_pool_ids(cluster, node)) for node in minority]
    summary = f"of {len(delivered_ids)} delivered tickets, the minority lacks {missing_counts}"
    assert not any(missing_counts), summary
