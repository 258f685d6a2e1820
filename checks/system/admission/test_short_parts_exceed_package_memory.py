"""A client without an authorized key makes a guarantor queue millions of one-byte parts.

It repeats certified packages of 12.6 MB as split uploads (CE 252) to one guarantor of the next
group, and sends the other two only their headers. Such repetitions have an eighth of
`package_memory_mib`, which is 128 MiB. In the control, the same parts have 64 KiB each.
"""

import asyncio
import struct
import time
from contextlib import suppress

from support import IS_CONTROL, direct_uploads
from support.direct_uploads import LARGE_FILE_LEN, open_admitted_upload
from support.memory import get_resident_mib

PACKAGE_COUNT = 5
PART_LEN = 64 << 10 if IS_CONTROL else 1
# The default of `package_memory_mib`. The test stops here, so that it does not exhaust the host.
MAX_GROWTH_MIB = 1024
CHUNK_LEN = 128 << 10


def encode_chunk(first_offset):
    """Returns `CHUNK_LEN` bytes of the bundle, as messages of one part each."""
    layout = struct.Struct(f"<II{PART_LEN}x")
    offsets = range(first_offset, first_offset + CHUNK_LEN, PART_LEN)
    return b"".join([layout.pack(4 + PART_LEN, offset) for offset in offsets])


async def measure_growth(cluster):
    first_slot = cluster.get_next_rotation(3)
    encodings = await direct_uploads.certify_large_packages(cluster, first_slot - 3, PACKAGE_COUNT)
    endpoint = direct_uploads.create_client_endpoint(cluster)
    target, *co_guarantors = cluster.get_guarantors(0, first_slot)
    await asyncio.sleep(cluster.get_delay_until(first_slot))
    initial_mib, growth_mib, uploads = get_resident_mib(target.process.pid), 0, []
    for encoding in encodings:
        for node in co_guarantors:
            (await open_admitted_upload(endpoint, node, encoding, False)).close()
        uploads.append(await open_admitted_upload(endpoint, target, encoding, True))
    connection, sent_len, start_time = uploads[0].connection, 0, time.monotonic()
    for offset in range(len(encodings[0]), LARGE_FILE_LEN - CHUNK_LEN, CHUNK_LEN):
        chunk = encode_chunk(offset)
        for upload in uploads:
            if upload.is_writable:
                connection.quic_connection.send_stream_data(upload.stream_id, chunk)
                sent_len += len(chunk)
        connection.transmit()
        streams = [connection.quic_connection._streams.get(each.stream_id) for each in uploads]
        with suppress(TimeoutError):
            async with asyncio.timeout(5):
                while any(stream and not stream.sender.buffer_is_empty for stream in streams):
                    await asyncio.sleep(0.002)
        growth_mib = max(growth_mib, get_resident_mib(target.process.pid) - initial_mib)
        if growth_mib > MAX_GROWTH_MIB or cluster.get_slot() > first_slot + 9:
            break
    print(f"{sent_len >> 20} MiB in {time.monotonic() - start_time:.1f} s: {growth_mib} MiB more")
    return growth_mib, sent_len


def test_short_parts_exceed_package_memory(cluster):
    cluster.start(slot_ms=6000, rotation_slots=10)
    growth_mib, sent_len = asyncio.run(measure_growth(cluster))
    assert growth_mib <= MAX_GROWTH_MIB, (
        f"the guarantor's memory grew by {growth_mib} MiB after {sent_len >> 20} MiB of parts, although repeated uploads have a budget of 128 MiB"
    )
