"""A standby sequencer of the example rollup publishes a losing block for every past height.

It passes one height per slot, so the rollup stalls for as many slots as the standby was behind.
In the control, the standby has a copy of the failed sequencer's checkpoint.
"""

import shutil
import time

from support import IS_CONTROL, example_rollup, require_within, wait_until

BLOCK_COUNT = 20


def test_standby_sequencer_republishes_history(cluster):
    cluster.start(slot_ms=2000, state_header="block_ms = 250\n")
    primary = example_rollup.start_rollup(cluster, "primary", "--key", "builder-0.key")
    example_rollup.start_rollup(cluster, "follower", "--follow", cluster.builders[0]["ed25519"])

    def count_blocks():
        return example_rollup.count_rollup_blocks(cluster, "follower")

    require_within(lambda: count_blocks() >= BLOCK_COUNT, 120, "the rollup has its blocks")
    primary.kill()
    time.sleep(3)
    height = count_blocks()
    if IS_CONTROL:
        (cluster.directory / "standby").mkdir()
        shutil.copy(cluster.directory / "primary/checkpoint.json", cluster.directory / "standby")
    start_time = time.monotonic()
    example_rollup.start_rollup(cluster, "standby", "--key", "builder-0.key", "--seed", 1)
    wait_until(lambda: count_blocks() > height, 100)
    slot_count = (time.monotonic() - start_time) * 1000 / cluster.slot_ms
    losing_count = example_rollup.read_rollup_log(cluster, "standby").count("another sequencer")
    summary = f"{slot_count:.0f} slots until block {height}, after {losing_count} losing blocks"
    print(summary)
    assert slot_count < height / 2, summary
