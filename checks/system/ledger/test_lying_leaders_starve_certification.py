"""Fewer than a third of lying leaders must not keep a package with a receipt out of the ledger.

Mocks with the keys of 4 of 15 validators lead their own rounds with valid blocks. Each has no
statements, and lists 819 invented entries of core 0. In the control, those blocks invent none.
"""

from support import IS_CONTROL, require
from support.lying_leaders import (
    flood_entries,
    list_overdue,
    publish_until,
    run_lying_leaders,
    start_follower,
)

ENTRY_COUNT = 0 if IS_CONTROL else 819
LIAR_INDICES = range(11, 15)
END_SLOT = 200
TIMEOUT_SECS = 60


def test_lying_leaders_starve_certification(cluster):
    cluster.start(validator_count=15, state_header="block_ms = 300\n")
    cluster.sleep_slots(3)
    list_final, observer = start_follower(cluster, "--final"), cluster.nodes[1]

    def is_done(published):
        return cluster.get_slot() > END_SLOT or list_overdue(published, list_final(), TIMEOUT_SECS)

    def choose_entries(state):
        return flood_entries(state, LIAR_INDICES, ENTRY_COUNT)

    with run_lying_leaders(cluster, cluster.nodes[LIAR_INDICES.start :], choose_entries) as liars:
        published = publish_until(cluster, is_done, 0.1)
        final = list_final()
        metrics = observer.get_metrics("ledger_height", "ledger_pending_entries")
    require(liars.counts["final_blocks"] > 20, f"the mocks have led too rarely: {liars.counts}")
    require(len(final) > len(published) / 2, f"{len(final)} of {len(published)} are final")
    assert not list_overdue(published, final, TIMEOUT_SECS), (
        f"a package with a receipt is not final after {TIMEOUT_SECS} s, and "
        f"{len(list_overdue(published, final, 20))} of {len(published)} are not after 20 s; "
        f"{metrics}, {dict(liars.counts)}"
    )
