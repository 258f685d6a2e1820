"""A sender and the proxy of its ticket crash before the window, and restart after it.

The sender's disk is then empty. The ticket is in no pool, so the sender should report a failure. In
the control, its disk is intact.
"""

import shutil

from support import IS_CONTROL, require
from support.lottery import (
    WINDOW_END_SLOT,
    WINDOW_START_SLOT,
    get_outcomes,
    get_pool_ids,
    get_primary_proxy,
    start_cluster,
)


def test_lost_disk_hides_failed_ticket(cluster):
    start_cluster(cluster, validator_count=9)
    sender = cluster.nodes[0]
    cluster.sleep_until(WINDOW_START_SLOT - 0.5)
    ticket_ids = list(get_outcomes(cluster, sender))
    require(ticket_ids, "the sender submitted no ticket")
    crashed_nodes = {sender, get_primary_proxy(cluster, ticket_ids[0])}
    for node in crashed_nodes:
        node.stop()
    if not IS_CONTROL:
        shutil.rmtree(sender.data_directory)
    cluster.sleep_until(WINDOW_END_SLOT + 1)
    cluster.start_nodes(crashed_nodes)
    cluster.sleep_slots(10)
    pool_count = sum(ticket_ids[0] in get_pool_ids(cluster, node) for node in cluster.nodes)
    outcome = get_outcomes(cluster, sender).get(ticket_ids[0])
    failed_count = sender.get_metric("failed_tickets_total")
    assert not (outcome is None and not failed_count), (
        f"the ticket is in {pool_count} pools, its outcome is {outcome}, and coreguard_failed_tickets_total is {failed_count}"
    )
