"""A current validator that leaves with the next epoch acknowledges tickets, and then loses its
disk.

It restarts at 85% of the window, and should fetch the tickets again. In the control, a validator
that stays loses its disk.
"""

import shutil

from support import IS_CONTROL, require
from support.lottery import (
    MERGE_END_SLOT,
    WINDOW_END_SLOT,
    get_pool_ids,
    get_tickets,
    start_cluster_with_replacement,
)


def test_outgoing_validator_cannot_catch_up(cluster):
    predecessor = start_cluster_with_replacement(cluster)
    node, senders = cluster.nodes[1] if IS_CONTROL else predecessor, cluster.nodes[2:]
    cluster.sleep_until(WINDOW_END_SLOT - 3)
    node.stop()
    shutil.rmtree(node.data_directory)
    cluster.start_nodes([node])
    cluster.sleep_until(MERGE_END_SLOT + 15)
    own_tickets = [
        each for sender in senders for each in get_tickets(cluster, sender)["own_tickets"]
    ]
    delivered_ids = {ticket["id"] for ticket in own_tickets if ticket.get("missing") == []}
    require(delivered_ids, "no ticket was delivered to all validators")
    missing_count = len(delivered_ids - get_pool_ids(cluster, node))
    assert not missing_count, (
        f"it lacks {missing_count} of {len(delivered_ids)} tickets that count as delivered to all"
    )
