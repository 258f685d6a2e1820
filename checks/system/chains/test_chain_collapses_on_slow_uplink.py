"""With a third of the uplink that it needs, a chain confirms far fewer blocks than that link carries.

Its 16 blocks in flight share the link, so each seems slow, and is cancelled or issued again. In the
control, `max_in_flight` is 1.
"""

import asyncio
import os
import time
from collections import Counter

import coreguard

from support import IS_CONTROL
from support.builders import create_client, load_builder_key
from support.uplinks import limit_uplink, start_on_host_address

BLOCK_LEN, INTERVAL_SECS, SLOW_SECS = 300_000, 0.5, 100
SLOW_KBIT = int(BLOCK_LEN * 8 / INTERVAL_SECS / 1000) // 3


async def submit_blocks(cluster, receipts):
    async def confirm_block(pending):
        receipts.append(await pending)

    key, path = load_builder_key(cluster), cluster.directory / "chain.journal"
    options = {"fallback_cores": [1, 2, 3], "max_in_flight": 1 if IS_CONTROL else 16}
    async with (
        create_client(cluster) as client,
        coreguard.ChainSubmitter(client, key, 0, journal_path=path, **options) as chain,
        asyncio.TaskGroup() as tasks,
    ):
        start_time = time.monotonic()
        while True:
            index = chain.next_index
            await asyncio.sleep(start_time + index * INTERVAL_SECS - time.monotonic())
            data, indices = os.urandom(BLOCK_LEN), [0] if index else []
            tasks.create_task(confirm_block(await chain.submit_block(data, parent_imports=indices)))


async def count_confirmations(cluster):
    """Returns the number of blocks that are confirmed while the uplink is slow."""
    receipts = []
    builder = asyncio.create_task(submit_blocks(cluster, receipts))
    await asyncio.sleep(6)
    limit_uplink(SLOW_KBIT)
    earlier_count = len(receipts)
    await asyncio.sleep(SLOW_SECS)
    builder.cancel()
    print(await asyncio.gather(builder, return_exceptions=True))
    return len(receipts) - earlier_count


def test_chain_collapses_on_slow_uplink(cluster):
    start_on_host_address(cluster, validator_count=12, slot_ms=6000)
    confirmed_count = asyncio.run(count_confirmations(cluster))
    link_block_count = SLOW_KBIT * 125 * SLOW_SECS // BLOCK_LEN
    lines = (cluster.directory / "chain.journal").read_text().splitlines()[1:]
    package_counts = Counter(line.split()[0] for line in lines)
    summary = (
        f"{confirmed_count} blocks were confirmed, and the link carries {link_block_count};"
        f" one block has {max(package_counts.values())} packages"
    )
    print(summary)
    assert confirmed_count >= link_block_count / 2, summary
