"""A client without any authorized key reserves all package memory of a core's guarantors.

It fetches the headers of eight certified 12.6 MB packages of two rollups, submits them to the next
group on six connections per guarantor, and sends 64 KiB per stream. In the control it uses one
connection per guarantor for the same streams, so the limit per peer applies.
"""

import asyncio
import os

from coreguard_7ca1b54f import Client

from blackbox.wire import encode_int
from support import IS_CONTROL, SetupError
from support.packages import (
    build_publish_item,
    dial_guarantors,
    fetch_recent_packages,
    measure_submission,
    sign_package,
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


async def run_scenario(cluster):
    async with Client(cluster.load_network()) as rollup, Client(cluster.load_network()) as reader:
        data = os.urandom(FILE_SIZE)
        item = build_publish_item(data)

        async def submit_block(slot, builder):
            await asyncio.sleep(cluster.get_delay_until(slot) + 0.02)
            return await measure_submission(rollup, sign_package(cluster, [item], builder=builder))

        start = cluster.get_next_rotation(0)
        before = await asyncio.gather(
            *(
                submit_block(start + offset, builder)
                for offset in range(6, 10)
                for builder in (0, 1)
            )
        )
        if (
            any(outcome != "receipt" for outcome, _ in before)
            or int(cluster.get_slot()) > start + 10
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
        after = await asyncio.gather(*(submit_block(start + offset, 1) for offset in range(13, 17)))
        for connection in connections:
            connection.disconnect()
    late_count = sum(outcome != "receipt" or seconds > 3 for outcome, seconds in after)
    assert late_count < 3, (
        f"{late_count} of 4 new packages of the rollup had no receipt within two slots of 1.5 s: {after}"
    )


def test_stalled_uploads_block_core(cluster):
    cluster.start(
        retention_slots=100_000, horizon_epochs=4, slot_ms=1500, rotation_slots=10, builder_count=2
    )
    asyncio.run(run_scenario(cluster))
