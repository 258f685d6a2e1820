"""Two of nine validators sign a report of core 0 that repeats the hash of a certified package of
core 1. An honest package then imports from that hash.

After the parent has expired, the importer must still pass `audit`, and its resubmission must return
the receipt. In the control no report repeats the hash.
"""

import coreguard_7ca1b54f as old_client

from support import IS_CONTROL, require
from support.forged_reports import (
    build_package,
    check_package,
    distribute_forged_report,
    submit_package,
)

RETENTION_SLOTS = 110


def test_repeated_hash_hides_expired_root(cluster):
    cluster.start(validator_count=9, slot_ms=500, retention_slots=RETENTION_SLOTS)
    parent = build_package(cluster, 1, b"state")
    require(submit_package(cluster, parent) == "receipt", "the parent has no receipt")
    first_slot = cluster.get_next_rotation(3)
    if not IS_CONTROL:
        distribute_forged_report(cluster, first_slot, parent.hash, b"invented state")

    cluster.sleep_until(first_slot + 70)
    imports = [old_client.Import(parent.hash, 0, is_by_package=True)]
    child = build_package(cluster, 1, b"block", imports=imports)
    require(submit_package(cluster, child) == "receipt", "the importer has no receipt")
    require(all(check_package(cluster, child)), "a check failed while the parent was retained")
    cluster.sleep_until(first_slot + RETENTION_SLOTS + 30)
    is_valid, has_receipt = check_package(cluster, child)
    assert is_valid and has_receipt, f"an honest importer: {is_valid=}, {has_receipt=}"
