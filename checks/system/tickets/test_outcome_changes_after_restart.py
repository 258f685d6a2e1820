"""Writes to a sender's ticket log fail while it decides its outcomes. It restarts afterwards.

Its outcomes should stay the same. In the control, no write fails. It needs strace.
"""

import signal

from support import IS_CONTROL, require
from support.lottery import DECISION_SLOT, WINDOW_END_SLOT, get_outcomes, start_cluster


def test_outcome_changes_after_restart(cluster):
    start_cluster(cluster)
    sender = cluster.nodes[0]
    # With one validator missing, the sender decides at DECISION_SLOT.
    cluster.nodes[-1].stop()
    cluster.sleep_until(DECISION_SLOT - 1.5)
    log_name = "unused" if IS_CONTROL else "tickets-2"
    command = ["strace", "-f", "-p", sender.process.pid]
    command += ["-P", sender.data_directory / "logs" / log_name]
    command += ["-e", "trace=pwrite64", "-e", "inject=pwrite64:error=ENOSPC"]
    tracer = cluster.spawn_process(command, cluster.directory / "strace.log")
    cluster.sleep_until(WINDOW_END_SLOT + 1)
    require(tracer.poll() is None, "strace could not attach")
    tracer.terminate()
    cluster.sleep_slots(5)
    before = list(get_outcomes(cluster, sender).values())
    require("delivered" in before, f"no ticket was delivered: {before}")
    sender.stop(signal.SIGTERM)
    cluster.start_nodes([sender])
    cluster.sleep_slots(2)
    after = list(get_outcomes(cluster, sender).values())
    assert before == after, f"before the restart: {before}, after it: {after}"
