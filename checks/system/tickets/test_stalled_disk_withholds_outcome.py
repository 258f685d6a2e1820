"""A sender's disk stalls after it has submitted its tickets. They must still have outcomes after
the window. strace delays each fdatasync. In the control, it is attached without a delay.
"""

import os

from support import IS_CONTROL, require, wait_until
from support.lottery import (
    ON_TIME_END_SLOT,
    TICKETS_PER_VALIDATOR,
    WINDOW_END_SLOT,
    WINDOW_START_SLOT,
    get_outcomes,
    start_cluster,
)

GRACE_SLOTS = 15


def test_stalled_disk_withholds_outcome(cluster):
    start_cluster(cluster)
    sender = cluster.nodes[0]
    cluster.sleep_until(WINDOW_START_SLOT - 1)
    wait_until(lambda: len(get_outcomes(cluster, sender)) == TICKETS_PER_VALIDATOR, 15)
    require(cluster.get_slot() < ON_TIME_END_SLOT, "the sender made its tickets too late")
    command = ["strace", "-f", "-o", os.devnull, "-e", "fdatasync", "-p", sender.process.pid]
    command += [] if IS_CONTROL else ["-e", "inject=fdatasync:delay_enter=200s"]
    tracer = cluster.spawn_process(command, os.devnull)
    try:
        cluster.sleep_until(WINDOW_END_SLOT + GRACE_SLOTS)
        require(tracer.poll() is None, "strace did not attach")
        outcomes = list(get_outcomes(cluster, sender).values())
    finally:
        tracer.kill()
    cluster.sleep_slots(2)
    print("after the stall:", list(get_outcomes(cluster, sender).values()))
    summary = f"{GRACE_SLOTS} slots after the window: {outcomes}"
    assert "pending" not in outcomes, summary
