"""After a shared clock jump, three of six validators get empty disks, one at a time, each after the
previous one is whole. They then keep a later package long after its expiry. In the control there
is no jump.
"""

from support import IS_CONTROL
from support.refills import check_deletion_after_refills

RETENTION_SLOTS = 150
JUMP_SECS = 0 if IS_CONTROL else 300


def test_refills_prolong_deletion_delay(cluster):
    cluster.start(slot_ms=300, retention_slots=RETENTION_SLOTS, has_fake_clocks=True)
    cluster.sleep_slots(RETENTION_SLOTS + 25)
    for node in cluster.nodes:
        node.set_clock_offset(JUMP_SECS)
    cluster.genesis_time -= JUMP_SECS
    cluster.sleep_slots(25)
    check_deletion_after_refills(cluster, refill_count=3)
