"""A new follower of the example rollup starts after block 0 has expired, and must exit with an error.
In the control the retention is long, and the follower must print block 0.
"""

from support import BINARY, IS_CONTROL, require, require_within, wait_until

ROLLUP = [BINARY.parent / "examples/rollup", "--network", "network.json", "--core", 0]
RETENTION_SLOTS = 50
# The sequencer waits for each block's finality, so this many take about 85 slots.
MIN_BLOCK_COUNT = 21
TIMEOUT_SECS = 40


def test_rollup_follower_waits_for_expired_block(cluster):
    cluster.start(slot_ms=500, retention_slots=100_000 if IS_CONTROL else RETENTION_SLOTS)
    options = ["--key", "builder-0.key", "--dir", "sequencer"]
    sequencer = cluster.spawn_process([*ROLLUP, *options], cluster.directory / "sequencer.log")
    receipt_path = cluster.directory / f"sequencer/block-{MIN_BLOCK_COUNT - 1}.receipt"
    require_within(receipt_path.exists, 120, f"the sequencer has made {MIN_BLOCK_COUNT} blocks")
    first_slot = cluster.read_report(cluster.directory / "sequencer/block-0").context.anchor_slot
    require_within(
        lambda: IS_CONTROL or cluster.get_status()["first_retained_slot"] > first_slot,
        60,
        "block 0 has expired",
    )

    log_path = cluster.directory / "follower.log"
    options = ["--follow", cluster.builders[0]["ed25519"], "--dir", "follower"]
    follower = cluster.spawn_process([*ROLLUP, *options], log_path)
    expected = "block 0: package" if IS_CONTROL else "block 0 may have expired"
    wait_until(lambda: expected in log_path.read_text(), TIMEOUT_SECS)
    require(sequencer.poll() is None, f"the sequencer has exited with {sequencer.returncode}")
    assert expected in log_path.read_text()
    assert IS_CONTROL or follower.wait(TIMEOUT_SECS) == 1
