"""A sender is paused from the start of the window until after its end.

It should not report that fewer than a quorum acknowledged a ticket that a quorum did acknowledge.
In the control, it is killed and restarted at the same times.
"""

import signal

from support import IS_CONTROL, require
from support.lottery import (
    WINDOW_END_SLOT,
    WINDOW_START_SLOT,
    get_outcomes,
    get_pool_ids,
    start_cluster,
)


def test_paused_sender_reports_no_quorum(cluster):
    start_cluster(cluster, validator_count=9)
    sender, *others = cluster.nodes
    cluster.sleep_until(WINDOW_START_SLOT + 3)
    sender.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    cluster.sleep_until(WINDOW_END_SLOT - 1)
    pooled_ids = set.intersection(*[get_pool_ids(cluster, node) for node in others])
    cluster.sleep_until(WINDOW_END_SLOT + 1)
    if IS_CONTROL:
        sender.start()
    sender.process.send_signal(signal.SIGCONT)
    cluster.sleep_slots(5)
    outcomes = get_outcomes(cluster, sender)
    outcomes = [outcomes[ticket_id] for ticket_id in pooled_ids & set(outcomes)]
    require(outcomes, "the sender is the proxy of all its tickets")
    summary = f"outcomes of its tickets that the other eight pooled in time: {outcomes}"
    assert not any("fewer than a quorum" in outcome for outcome in outcomes), summary
