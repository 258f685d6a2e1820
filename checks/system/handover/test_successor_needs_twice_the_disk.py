"""A successor deletes none of the shards that it copies until a whole retention period has passed.

Under a steady load, on a network that is older than its retention, validator 5 is replaced. The
test compares the peak size of the successor's data directory with that of validator 0. With
`is_disk_lost`, validator 5 restarts on an empty directory instead. In the control, it only
restarts.
"""

import contextlib
import shutil
import signal

import pytest

from support import IS_CONTROL, require_within
from support.load import run_load

RETENTION_SLOTS = 160


def measure_megabytes(validator):
    byte_count = 0
    for path in validator.data_directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_blocks * 512
    return byte_count / 1e6


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_successor_needs_twice_the_disk(cluster, is_disk_lost):
    cluster.start(
        slot_ms=500,
        epoch_slots=10,
        rotation_slots=5,
        horizon_epochs=2,
        retention_slots=RETENTION_SLOTS,
    )
    with run_load(cluster, byte_count=300_000):
        cluster.sleep_slots(RETENTION_SLOTS + 10)
        if IS_CONTROL:
            cluster.nodes[5].stop(signal.SIGTERM)
            cluster.nodes[5].start()
        elif is_disk_lost:
            cluster.nodes[5].stop(signal.SIGTERM)
            shutil.rmtree(cluster.nodes[5].data_directory)
            cluster.nodes[5].start()
        else:
            cluster.nodes[5] = cluster.create_node()
            cluster.nodes[5].start()
            cluster.write_desired_state()
            require_within(
                lambda: cluster.get_status()["replaced_may_stop"], 60, "the handover has ended", 0.3
            )
        samples = []
        for sample_index in range(RETENTION_SLOTS // 2 + 20):
            cluster.sleep_slots(2)
            samples.append([measure_megabytes(cluster.nodes[index]) for index in (0, 5)])
            if sample_index % 10 == 0:
                print("validator 0: {:.0f} MB, validator 5: {:.0f} MB".format(*samples[-1]))
    normal_peak, peak = map(max, zip(*samples, strict=False))
    summary = f"validator 5 peaks at {peak:.0f} MB and validator 0 at {normal_peak:.0f} MB, a ratio of {peak / normal_peak:.2f}"
    assert peak <= 1.3 * normal_peak, summary
