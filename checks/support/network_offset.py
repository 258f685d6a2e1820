"""Gives a network the time offset of "Wrong clocks" in the operator guide, and replaces
validators."""

import signal

from . import IS_CONTROL, require, wait_until


def start_with_offset(cluster):
    """All clocks are an hour ahead for some slots, and are then corrected. Not in the control."""
    cluster.start(
        slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2, has_fake_clocks=True
    )
    for offset_secs in () if IS_CONTROL else (3_600, 0):
        for node in cluster.nodes:
            node.set_clock_offset(offset_secs)
        cluster.sleep_slots(12)
        cluster.wait_until_ready(cluster.nodes)


def replace_validators(cluster, indices):
    """Stops the predecessors once all are in `replaced_may_stop`, and returns bootstrap peers."""
    predecessors = [cluster.replace_validator(index) for index in indices]

    def check_released():
        return len(cluster.get_status()["replaced_may_stop"]) == len(predecessors)

    require(wait_until(check_released, 240, 1), "the predecessors may not stop after 240 s")
    cluster.wait_until_ready(cluster.nodes)
    peers = cluster.run_client("network", "peers").fields["peers"]
    for node in predecessors:
        node.stop(signal.SIGTERM)
    return peers
