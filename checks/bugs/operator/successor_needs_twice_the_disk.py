"""A successor deletes none of the shards that it copies until a whole retention period has passed.

Under a steady load, on a network that is older than its retention, validator 5 is replaced. The script
compares the peak size of the successor's data directory with that of validator 0.
With --lost-disk, validator 5 restarts on an empty directory instead. With --control, it only restarts.
"""

import sys

from harness import IS_CONTROL, log_message, run_scenario, wait_until

RETENTION_SLOTS = 160


def measure_megabytes(validator):
    byte_count = 0
    for path in validator.data_directory.rglob("*"):
        try:
            byte_count += path.stat().st_blocks * 512
        except FileNotFoundError:
            pass
    return byte_count / 1e6


def replace_validator(cluster):
    cluster.create_network(retention_slots=RETENTION_SLOTS)
    cluster.start_network()
    with cluster.run_load(byte_count=300_000):
        cluster.sleep_slots(RETENTION_SLOTS + 10)
        if IS_CONTROL:
            cluster.validators[5].stop()
            cluster.validators[5].start()
        elif "--lost-disk" in sys.argv:
            cluster.validators[5].replace_disk()
        else:
            cluster.validators[5] = cluster.add_validator()
            cluster.validators[5].start()
            cluster.write_desired_state()
            wait_until(
                lambda: cluster.get_status()["replaced_may_stop"], 60, "the handover has ended"
            )
        samples = []
        for sample_index in range(RETENTION_SLOTS // 2 + 20):
            cluster.sleep_slots(2)
            samples.append([measure_megabytes(cluster.validators[index]) for index in (0, 5)])
            if sample_index % 10 == 0:
                log_message("validator 0: {:.0f} MB, validator 5: {:.0f} MB".format(*samples[-1]))
    normal_peak, peak = map(max, zip(*samples))
    summary = (
        f"validator 5 peaks at {peak:.0f} MB and validator 0 at {normal_peak:.0f} MB, "
        f"a ratio of {peak / normal_peak:.2f}"
    )
    return peak > 1.3 * normal_peak, summary


run_scenario(replace_validator)
