"""One lying leader must not stop `follow` from returning certified packages.

A mock with the key of validator 5 of 6 leads its own rounds with valid blocks. Each lists 2,048
invented entries of core 0. In the control, those blocks list none.
"""

from support import IS_CONTROL, require
from support.lying_leaders import (
    invent_entries,
    list_overdue,
    publish_until,
    run_lying_leaders,
    start_follower,
)

ENTRY_COUNT = 0 if IS_CONTROL else 2048
END_SLOT = 140
TIMEOUT_SECS = 40


def test_lying_leader_stalls_follower(cluster):
    cluster.start()
    cluster.sleep_slots(3)
    list_followed, list_final = start_follower(cluster), start_follower(cluster, "--final")

    def is_done(published):
        overdue = set(list_overdue(published, list_followed(), TIMEOUT_SECS))
        return cluster.get_slot() > END_SLOT or overdue.intersection(list_final())

    def choose_entries(state):
        return invent_entries(state, 0, ENTRY_COUNT)

    with run_lying_leaders(cluster, cluster.nodes[5:], choose_entries) as liars:
        published = publish_until(cluster, is_done, 1)
        followed, final = list_followed(), list_final()
    require(liars.counts["final_blocks"] and len(final) > 30, f"{liars.counts}, {len(final)} final")
    assert not set(list_overdue(published, followed, TIMEOUT_SECS)).intersection(final), (
        f"follow has returned {len(followed)} of {len(published)} packages, and none for "
        f"{TIMEOUT_SECS} s; follow --final has returned {len(final)}; {dict(liars.counts)}"
    )
