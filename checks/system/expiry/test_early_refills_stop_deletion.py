"""In a network's first retention period, four of six validators get empty disks, one at a time,
each after the previous one is whole. They then delete nothing for a further retention period. In
the control the network is older than one retention period when the same steps start.
"""

from support import IS_CONTROL
from support.refills import check_deletion_after_refills

RETENTION_SLOTS = 150


def test_early_refills_stop_deletion(cluster):
    cluster.start(slot_ms=300, retention_slots=RETENTION_SLOTS)
    if IS_CONTROL:
        cluster.sleep_slots(RETENTION_SLOTS + 25)
    check_deletion_after_refills(cluster, refill_count=4)
