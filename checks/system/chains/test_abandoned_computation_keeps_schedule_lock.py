"""A chain that is resumed during an outage of the authority must continue once that is back.

The builder makes a block every 2.5 s, and resumes after each error. Each block imports from its
parent, and also from the first package. In the control, the builder waits for the authority.
"""

import asyncio
import time

import coreguard

from support import IS_CONTROL, require
from support.cluster import stop_process

BLOCK_COUNT = 16
BLOCK_INTERVAL_SECS = 2.5
OUTAGE_SECS = 40
RECOVERY_SECS = 30


async def run_builder(client, key, journal_path, receipts):
    """Appends the receipt of each block to `receipts`, which starts with that of block 0."""
    imports = [(receipts[0].report.segments_root, 0)]
    start_time = time.monotonic()
    while len(receipts) < BLOCK_COUNT:
        end_index = min(2 + int((time.monotonic() - start_time) / BLOCK_INTERVAL_SECS), BLOCK_COUNT)
        options = {"first_index": len(receipts), "parent": receipts[-1]}
        try:
            async with coreguard.ChainSubmitter(
                client, key, 0, journal_path=journal_path, **options
            ) as chain:
                pending_blocks = [
                    await chain.submit_block(
                        b"block %d" % index, parent_imports=[0], imports=imports
                    )
                    for index in range(len(receipts), end_index)
                ]
                for pending in pending_blocks:
                    receipts.append(await pending)
        except coreguard.OutcomeUnknownError:
            await asyncio.sleep(OUTAGE_SECS + 3 if IS_CONTROL else 1)


async def test_abandoned_computation_keeps_schedule_lock(cluster):
    cluster.start(epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    network = coreguard.Network.load(cluster.network_path)
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    async with coreguard.Client(network) as client:
        receipts = [await client.submit_package(coreguard.build_package(network, key, 0, b"state"))]
        stop_process(cluster.authority)
        while not cluster.get_status("--samples", 0)["has_schedule_ended"]:
            await asyncio.sleep(0.5)
        builder = asyncio.create_task(
            run_builder(client, key, cluster.directory / "chain.journal", receipts)
        )
        await asyncio.sleep(OUTAGE_SECS)
        require(len(receipts) == 1, "a block is confirmed after the end of the schedule")
        cluster.start_authority()
        await asyncio.wait([builder], timeout=RECOVERY_SECS)
        builder.cancel()
    cluster.publish_file("other").require_success()
    assert len(receipts) == BLOCK_COUNT, (
        f"{len(receipts)} of {BLOCK_COUNT} blocks are confirmed {RECOVERY_SECS} s after the "
        "authority has returned, although another client gets a receipt on the same core"
    )
