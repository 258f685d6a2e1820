"""A shared clock jump that overtakes a certified package."""

import time

JUMP_SECS = 1_000


def overtake_package(cluster):
    """Starts `cluster`, certifies a file, and sets all clocks past its expiry. Returns its path."""
    cluster.start(slot_ms=400, retention_slots=600, has_fake_clocks=True)
    path = cluster.create_file(100_000)
    cluster.submit_file(path).require_success()
    cluster.sleep_slots(30)
    for node in cluster.nodes:
        node.set_clock_offset(JUMP_SECS)
    time.sleep(10)
    return path
