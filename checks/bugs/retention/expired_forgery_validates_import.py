"""Two of nine validators sign a report of core 0 with the hash of an unsubmitted package of core 1.
Later they sign a package that imports from that hash, with their invented segment.

After the forged report has expired, `audit` must not call the importer valid, and its builder must
get no receipt. With --control the forged report is still retained.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
import coreguard
from coreguard.merkle import compute_segments_root
from forged_reports import (
    build_package,
    build_refinement,
    check_package,
    distribute_forged_report,
    distribute_report,
)
from harness import IS_CONTROL, require, run_script

RETENTION_SLOTS = 110
INVENTED_DATA = b"invented state"


def run_scenario(cluster):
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
    imports = [coreguard.Import(parent.hash, 0, is_by_package=True)]
    child = build_package(cluster, 0, b"block", imports=imports, anchor_slot=slot)
    segment_data = INVENTED_DATA.ljust(coreguard.SEGMENT_SIZE, b"\0")
    distribute_report(
        cluster,
        slot,
        child,
        build_refinement(b"block", import_count=1),
        imports=[coreguard.Segment(0, segment_data, ())],
        mappings={parent.hash: compute_segments_root([segment_data])},
    )
    receipt = cluster.run_client("receipt", "--package", f"0x{child.hash.hex()}")
    require(receipt.status == 0, f"the importer is not certified: {receipt.last_error}")
    if not IS_CONTROL:
        cluster.sleep_until(first_slot + RETENTION_SLOTS + 30)
    is_valid, has_receipt = check_package(cluster, child)
    return is_valid or has_receipt, f"with an invented import: {is_valid=}, {has_receipt=}"


run_script(run_scenario)
