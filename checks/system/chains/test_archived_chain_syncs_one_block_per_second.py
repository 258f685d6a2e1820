"""A late follower of the example rollup needs 0.9 s for each archived block.

It would thus never catch up with blocks of 500 ms. In the control, the same blocks are retained.
"""

import time

from support import IS_CONTROL, example_rollup, require

BLOCK_COUNT, RETENTION_SLOTS = 20, 30


def test_archived_chain_syncs_one_block_per_second(cluster):
    retention_slots = 1000 if IS_CONTROL else RETENTION_SLOTS
    cluster.start(slot_ms=500, retention_slots=retention_slots, state_header="block_ms = 250\n")
    store_url = f"file://{cluster.directory}/store"
    (cluster.directory / "store").mkdir()
    arguments = ["archive", "--network", "network.json", "--core", 0, "--store", store_url]
    cluster.spawn_process([cluster.binary, *arguments], cluster.directory / "archive.log")
    options = ["--key", "builder-0.key", "--blocks", BLOCK_COUNT]
    require(example_rollup.start_rollup(cluster, "sequencer", *options).wait(90) == 0, "no blocks")
    cluster.sleep_slots(RETENTION_SLOTS + 20)

    options = ["--follow", cluster.builders[0]["ed25519"], "--archive", store_url]
    start_time = time.monotonic()
    follower = example_rollup.start_rollup(cluster, "follower", *options, "--blocks", BLOCK_COUNT)
    require(follower.wait(90) == 0, example_rollup.read_rollup_log(cluster, "follower")[-500:])
    block_secs = (time.monotonic() - start_time) / BLOCK_COUNT
    print(f"{block_secs:.3f} s per block")
    assert block_secs < 0.5, (
        f"the follower needed {block_secs:.2f} s for each of {BLOCK_COUNT} blocks"
    )
