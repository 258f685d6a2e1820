"""Two of nine validators sign a report of core 0 with the hash of an unsubmitted package of core 1.
Later they sign a package that imports from that hash, with their invented segment.

After the forged report has expired, `audit` must not call the importer valid, and its builder must
get no receipt. In the control the forged report is still retained.
"""

import coreguard_7ca1b54f as old_client

from blackbox.merkle import compute_segments_root
from support import IS_CONTROL, require
from support.forged_reports import (
    build_package,
    build_refinement,
    check_package,
    distribute_forged_report,
    distribute_report,
)

RETENTION_SLOTS = 110
INVENTED_DATA = b"invented state"


def test_expired_forgery_validates_import(cluster):
    cluster.start(validator_count=9, slot_ms=500, retention_slots=RETENTION_SLOTS)
    first_slot = cluster.get_next_rotation(3)
    parent = build_package(cluster, 1, b"state", anchor_slot=first_slot)
    distribute_forged_report(cluster, first_slot, parent.hash, INVENTED_DATA)

    # After a multiple of three rotations, the same group guards core 0.
    slot = first_slot + 60
    require(
        cluster.get_guarantors(0, slot) == cluster.get_guarantors(0, first_slot),
        f"core 0 has different guarantors in slots {first_slot} and {slot}",
    )
    imports = [old_client.Import(parent.hash, 0, is_by_package=True)]
    child = build_package(cluster, 0, b"block", imports=imports, anchor_slot=slot)
    segment_data = INVENTED_DATA.ljust(old_client.SEGMENT_SIZE, b"\0")
    distribute_report(
        cluster,
        slot,
        child,
        build_refinement(b"block", import_count=1),
        imports=[old_client.Segment(0, segment_data, ())],
        mappings={parent.hash: compute_segments_root([segment_data])},
    )
    receipt = cluster.run_client("receipt", "--package", f"0x{child.hash.hex()}")
    require(receipt.status == 0, f"the importer is not certified: {receipt.last_error}")
    if not IS_CONTROL:
        cluster.sleep_until(first_slot + RETENTION_SLOTS + 30)
    is_valid, has_receipt = check_package(cluster, child)
    assert not is_valid and not has_receipt, f"with an invented import: {is_valid=}, {has_receipt=}"
