"""A validator that repair or handover has refilled needs about twice the documented disk.

Under constant load, one validator restarts on an empty directory after one retention period. With
`is_replaced` a new key takes its index instead. The peak size of its sections in the next period is
compared with that of the other validators. In the control it restarts with its directory.
"""

import contextlib
import shutil

import pytest

from support import IS_CONTROL, SetupError

RETENTION_SLOTS, PACKAGE_BYTES, MAX_RATIO = 200, 300_000, 1.3


def measure_sections(node):
    byte_count = 0
    for path in node.data_directory.glob("sections/*"):
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count


@pytest.mark.parametrize("is_replaced", [False, True])
def test_refill_doubles_disk_use(cluster, is_replaced):
    options = {"epoch_slots": 12, "horizon_epochs": 2, "retention_slots": RETENTION_SLOTS}
    cluster.start(slot_ms=500, rotation_slots=6, **options)
    nodes, peak_bytes = cluster.nodes, [0] * len(cluster.nodes)
    refill_slot = RETENTION_SLOTS + 10
    for slot in range(int(cluster.get_slot()) + 1, refill_slot + RETENTION_SLOTS + 50):
        cluster.sleep_until(slot)
        if slot == refill_slot and is_replaced and not IS_CONTROL:
            cluster.replace_validator(0)
        elif slot == refill_slot:
            nodes[0].stop()
            if not IS_CONTROL:
                shutil.rmtree(nodes[0].data_directory)
            nodes[0].start()
        cluster.publish_file(
            f"block-{slot}", core=slot % 2, byte_count=PACKAGE_BYTES
        ).require_success()
        (cluster.directory / f"block-{slot}").unlink()
        sizes = list(map(measure_sections, nodes))
        peak_bytes = list(map(max, peak_bytes, sizes))
        if slot % 50 == 0:
            print(f"slot {slot}: MB per validator:", [round(size / 1e6) for size in sizes])
    if not nodes[0].has_no_backlog():
        raise SetupError("validator 0 is not whole")
    ratio = peak_bytes[0] / max(peak_bytes[1:])
    assert ratio <= MAX_RATIO, (
        f"validator 0 peaked at {peak_bytes[0] / 1e6:.0f} MB and the others at {max(peak_bytes[1:]) / 1e6:.0f} MB (ratio {ratio:.2f})"
    )
