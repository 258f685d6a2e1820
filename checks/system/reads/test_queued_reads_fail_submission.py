"""A Python submission whose report check calls `compute_report` waits behind all queued reads.

In the control, the same submission beside the same reads has the default report check.
"""

import asyncio
import os
import time

import coreguard

from support import IS_CONTROL, require

READ_COUNT = 1000
FILE_SIZE = 4_000_000
TIMEOUT_SECS = 20


async def submit_beside_reads(cluster):
    network = coreguard.Network.load(cluster.network_path)
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    async with coreguard.Client(network) as client:
        package = coreguard.build_package(network, key, 0, os.urandom(FILE_SIZE))
        guarantee = (await client.submit_package(package)).guarantee

        # Reads of one file would share a download, and so would not queue.
        async def read_bundle():
            await client.fetch_bundle(guarantee)

        reads = [asyncio.create_task(read_bundle()) for _ in range(READ_COUNT)]
        await reads[0]
        start_time, error = time.monotonic(), None
        try:
            await client.submit_package(
                coreguard.build_package(network, key, 0, b"block"),
                timeout_secs=TIMEOUT_SECS,
                report_check=True if IS_CONTROL else client.compute_report,
            )
        except coreguard.OutcomeUnknownError as exception:
            error = exception
        secs, pending_count = time.monotonic() - start_time, sum(each.cancel() for each in reads)
        await asyncio.gather(*reads, return_exceptions=True)
    require(pending_count, "all reads ended before the submission")
    assert not error, f"after {secs:.1f} s, the submission gave {error or 'a receipt'!r}"


def test_queued_reads_fail_submission(cluster):
    cluster.start()
    asyncio.run(submit_beside_reads(cluster))
