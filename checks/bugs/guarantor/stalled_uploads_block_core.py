"""A client without any authorized key reserves all package memory of a core's guarantors.

It fetches the headers of eight certified 12.6 MB packages of two rollups, submits them to the next
group on six connections per guarantor, and sends 64 KiB per stream. With --control it uses one
connection per guarantor for the same streams, so the limit per peer applies.
"""

import asyncio
import os

from coreguard import Client
from coreguard.codec import encode_int
from harness import (
    IS_CONTROL,
    SetupError,
    build_publish_item,
    dial_guarantors,
    fetch_recent_packages,
    measure_submission,
    run_scenario,
    start_cluster,
)

FILE_SIZE = 12_600_000
SOURCES_PER_PACKAGE = 6
PART_SIZE = 64 << 10


def start_upload(connection, encoding):
    """Opens CE 200 for core 0, and sends the first part of the extrinsics."""
    quic, header = connection.quic_connection, encode_int(0, 2) + encoding
    data = bytes([200]) + encode_int(len(header), 4) + header + encode_int(FILE_SIZE, 4)
    quic.send_stream_data(quic.get_next_available_stream_id(), data + bytes(PART_SIZE))
    connection.transmit()


async def run_test():
    with start_cluster(slot_ms=1500, rotation_slots=10, builder_count=2) as cluster:
        async with Client(cluster.network) as rollup, Client(cluster.network) as reader:
            data = os.urandom(FILE_SIZE)
            item = build_publish_item(data)

            async def submit_block(slot, builder):
                await asyncio.sleep(cluster.get_delay_until(slot) + 0.02)
                return await measure_submission(
                    rollup, cluster.build_package([item], builder=builder)
                )

            start = cluster.get_next_rotation()
            before = await asyncio.gather(
                *(
                    submit_block(start + offset, builder)
                    for offset in range(6, 10)
                    for builder in (0, 1)
                )
            )
            if (
                any(outcome != "receipt" for outcome, _ in before)
                or cluster.get_slot() > start + 10
            ):
                raise SetupError(f"the first rotation's packages were late: {before}")
            encodings = await fetch_recent_packages(cluster, reader, 0, start)
            connections = await dial_guarantors(cluster, 0, start + 10)
            for _ in range(SOURCES_PER_PACKAGE - 1):
                connections += (
                    connections[:3] if IS_CONTROL else await dial_guarantors(cluster, 0, start + 10)
                )
            await asyncio.sleep(cluster.get_delay_until(start + 10) + 0.02)
            for encoding in reversed(encodings):
                for connection in connections:
                    start_upload(connection, encoding)
                # This interval stays within the core's admission rate.
                await asyncio.sleep(0.5)
            after = await asyncio.gather(
                *(submit_block(start + offset, 1) for offset in range(13, 17))
            )
            for connection in connections:
                connection.disconnect()
        late_count = sum(outcome != "receipt" or seconds > 3 for outcome, seconds in after)
        return late_count >= 3, (
            f"{late_count} of 4 new packages of the rollup had no receipt "
            f"within two slots of 1.5 s: {after}"
        )


run_scenario(run_test)
