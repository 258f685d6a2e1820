"""Clients with random keys stall streams of every public kind, with the smallest and largest parts.

For each kind, the test adds connections until the validator closes the oldest, and then a quarter
more. It measures resident memory, so it does not depend on what the validator charges. The control
opens one connection for each kind.
"""

from functools import cache

import pytest

from support import IS_CONTROL, require
from support.memory import get_resident_mib
from support.raw_connection import RawConnection, encode_stream_frame

MAX_CONNECTIONS = 1 if IS_CONTROL else 1_024
STREAMS_PER_CONNECTION = 64
BUFFER_MIB = 128
# The state of 1,024 connections, shared receive buffers, and free memory that the allocator keeps.
OVERHEAD_MIB = 96
PACKET_LEN = 15_000
MAX_BYTES_PER_CONNECTION = 8 << 20
UNSUPPORTED, FORBIDDEN = 3, 4


def encode_prefix(kind, message_len):
    return bytes([kind]) + message_len.to_bytes(4, "little")


def find_refusals(network, requests):
    """Returns the reason with which each of the unfinished `requests` is refused, or None."""
    connection = RawConnection(network, 0)
    stream_ids = [connection.open_stream() for _ in requests]
    for stream_id, request in zip(stream_ids, requests, strict=True):
        connection.send_packet(encode_stream_frame(stream_id, 0, request))
    for _ in range(10):
        require(connection.wait_for_acknowledgement(), "the connection has ended")
        connection.receive_packets(0.01)
    connection.close()
    codes = [connection.reset_codes.get(stream_id) for stream_id in stream_ids]
    return [code and code & 0xFF for code in codes]


def find_max_lens(network):
    """Returns for each public kind the highest power of two that its first message may have."""
    max_lens, lens = {}, [1 << shift for shift in range(24)]
    for kind in range(128, 256):
        reasons = find_refusals(network, [encode_prefix(kind, each) for each in lens])
        if reasons[0] not in (UNSUPPORTED, FORBIDDEN):
            accepted = [each for each, reason in zip(lens, reasons, strict=True) if reason is None]
            max_lens[kind] = max(accepted, default=1)
    require(len(max_lens) >= 39, f"only the kinds {list(max_lens)} are public")
    return max_lens


def encode_header_only(stream_id, kind, max_len):
    yield encode_stream_frame(stream_id, 0, encode_prefix(kind, max_len))


@cache
def encode_gapped_bytes(stream_id):
    return b"".join(encode_stream_frame(stream_id, 6 + 2 * index, b"x") for index in range(1_000))


def encode_single_bytes(stream_id, kind, max_len):
    yield from encode_header_only(stream_id, kind, max_len)
    yield encode_gapped_bytes(stream_id)


def encode_longest_message(stream_id, kind, max_len):
    """The message lacks its last byte."""
    yield from encode_header_only(stream_id, kind, max_len)
    for offset in range(0, max_len - 1, PACKET_LEN):
        data = bytes(min(PACKET_LEN, max_len - 1 - offset))
        yield encode_stream_frame(stream_id, 5 + offset, data)


def stall_streams(connection, encode_frames, kind, max_len):
    packet, sent_len = b"", 0
    for _ in range(STREAMS_PER_CONNECTION):
        if connection.stream_count == connection.max_streams:
            connection.send_packet(packet + b"\x01")
            packet = b""
            connection.wait_for_acknowledgement()
        if sent_len > MAX_BYTES_PER_CONNECTION or (stream_id := connection.open_stream()) is None:
            break
        for frames in encode_frames(stream_id, kind, max_len):
            if len(packet) + len(frames) > PACKET_LEN and packet:
                connection.send_packet(packet)
                packet = b""
                # This keeps the validator's socket buffer from overflowing.
                if connection.next_number % 16 == 0 and not connection.wait_for_acknowledgement():
                    return
            packet += frames
            sent_len += len(frames)
    connection.send_packet(packet + b"\x01")
    connection.wait_for_acknowledgement()


def measure_growth_mib(network, pid, encode_frames, kind, max_len):
    connections, growth_mib, connection_count = [], 0, MAX_CONNECTIONS
    initial_mib = get_resident_mib(pid)
    while len(connections) < connection_count:
        connections.append(RawConnection(network, 0))
        stall_streams(connections[-1], encode_frames, kind, max_len)
        growth_mib = max(growth_mib, get_resident_mib(pid) - initial_mib)
        connections[0].receive_packets()
        if connections[0].close_reason or len(connections[0].reset_codes) > 32:
            connection_count = min(connection_count, len(connections) * 5 // 4)
    for connection in connections:
        connection.close()
    print(f"CE {kind}: {growth_mib} MiB more with {len(connections)} connections")
    return growth_mib


@pytest.mark.parametrize("group_index", range(4))
@pytest.mark.parametrize(
    "encode_frames", [encode_header_only, encode_single_bytes, encode_longest_message]
)
def test_client_streams_exceed_buffer_limit(cluster, encode_frames, group_index):
    cluster.start(slot_ms=6000)
    network, node = cluster.load_network(), cluster.nodes[0]
    for kind, max_len in list(find_max_lens(network).items())[group_index::4]:
        # The allocator keeps the freed blocks of 1 MiB or more, and reuses them only for such blocks.
        node.stop()
        cluster.start_nodes([node])
        growth_mib = measure_growth_mib(network, node.process.pid, encode_frames, kind, max_len)
        assert growth_mib <= BUFFER_MIB + OVERHEAD_MIB, (
            f"streams of CE {kind} made memory grow by {growth_mib} MiB, although all clients share {BUFFER_MIB} MiB of buffers"
        )
