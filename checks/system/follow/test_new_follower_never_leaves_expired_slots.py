"""A new `follow --json` must reach the present, or fail, on a core whose oldest packages expire.

A chain sends ten blocks per slot, and the network is older than its retention. The consumer starts
to read after 12 s, so some listed packages have expired before their lines are printed. Without
that delay, this depends on the start's time within a slot. The control starts five slots back.
"""

import asyncio
import json

import coreguard

from support import BINARY, IS_CONTROL, require

RETENTION_SLOTS = 20
WINDOW_SLOTS = 12
BLOCK_INTERVAL_SECS = 0.1
CONSUMER_DELAY_SECS = 12
FOLLOW_SECS = 30


async def submit_blocks(cluster):
    network = coreguard.Network.load(cluster.network_path)
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    async with (
        coreguard.Client(network) as client,
        coreguard.ChainSubmitter(client, key, 0) as chain,
    ):
        while True:
            index = chain.next_index
            await chain.submit_block(b"block %d" % index, parent_imports=[0] if index else [])
            await asyncio.sleep(BLOCK_INTERVAL_SECS)


async def test_new_follower_never_leaves_expired_slots(cluster):
    cluster.start(retention_slots=RETENTION_SLOTS)
    builder = asyncio.create_task(submit_blocks(cluster))
    await asyncio.sleep(RETENTION_SLOTS + WINDOW_SLOTS + 8)
    start_slot, output_path = int(cluster.get_slot()), cluster.directory / "output"
    options = f"--from-slot {start_slot - 5}" if IS_CONTROL else ""
    command = f"'{BINARY}' follow --network network.json --core 0 --json {options}"
    consumer = f"sleep {CONSUMER_DELAY_SECS}; exec cat > output"
    follower = cluster.open_process(["bash", "-c", f"exec {command} > >({consumer})"])
    await asyncio.sleep(CONSUMER_DELAY_SECS + FOLLOW_SECS)
    require(not builder.done(), "the chain has stopped")
    builder.cancel()
    slots = [json.loads(line)["anchor_slot"] for line in output_path.read_text().split("\n")[:-1]]
    assert follower.poll() == 1 or max(slots) >= start_slot, (
        f"the follower started in slot {start_slot}; after {FOLLOW_SECS} s of reading, it has "
        f"printed {len(slots)} lines, of anchor slots {min(slots)} to {max(slots)}"
    )
