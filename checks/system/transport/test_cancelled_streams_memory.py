"""A client that cancels its requests has any number of streams, and exhausts a validator's memory.

The client leaves one large reply unread, so that its later requests wait. It sends those with
STOP_SENDING, which returns their stream credit. The control omits STOP_SENDING.
"""

import time

from support import IS_CONTROL
from support.load import certify_file
from support.memory import get_resident_mib
from support.raw_connection import (
    RawConnection,
    encode_request,
    encode_stop_sending_frame,
    encode_stream_frame,
)

CONNECTION_COUNT = 32
# The test stops at this growth, so that it does not exhaust the host.
MAX_GROWTH_MIB = 1024
DURATION_SECS = 28


def send_requests(connection, request):
    """Uses all stream credit, and returns the bytes that were sent."""
    frames = b""
    while len(frames) < 12_000 and (stream_id := connection.open_stream()) is not None:
        frames += encode_stream_frame(stream_id, 0, request, True)
        frames += b"" if IS_CONTROL else encode_stop_sending_frame(stream_id)
    if frames:
        connection.send_packet(frames)
    connection.receive_packets()
    return len(frames)


def test_cancelled_streams_memory(cluster):
    cluster.start(slot_ms=6000)
    package = certify_file(cluster, 1_000, timeout_secs=60)
    shard, pid = (
        bytes.fromhex(package.fields["erasure_root"][2:]) + bytes(2),
        cluster.nodes[0].process.pid,
    )
    initial_mib = resident_mib = get_resident_mib(pid)
    # All connections have one key, so that one unread reply fills the budget of all.
    first = RawConnection(cluster.load_network(), 0, max_stream_data=1_000)
    key = first.quic.configuration.private_key
    connections = [RawConnection(cluster.load_network(), 0, key) for _ in range(CONNECTION_COUNT)]
    # CE 140 for 6,144 segment shards, and then for 16.
    large_request = encode_request(140, shard + b"\x98\x00" + bytes(2 * 6_144))
    request = encode_request(140, shard + b"\x10" + bytes(2 * 16))
    first.send_packet(encode_stream_frame(first.open_stream(), 0, large_request, True))
    time.sleep(0.5)
    start, sent_bytes = time.monotonic(), 0
    while (duration := time.monotonic() - start) < DURATION_SECS:
        first.receive_packets()
        sent_bytes += sum(send_requests(connection, request) for connection in connections)
        resident_mib = max(resident_mib, get_resident_mib(pid))
        if resident_mib - initial_mib > MAX_GROWTH_MIB:
            break
    stream_count = sum(connection.stream_count for connection in connections)
    assert resident_mib - initial_mib <= MAX_GROWTH_MIB, (
        f"{stream_count} requests of {sent_bytes >> 20} MiB in all took resident memory from {initial_mib} to {resident_mib} MiB in {duration:.0f} s"
    )
