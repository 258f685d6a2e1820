"""Clients without a listed key make a validator hold far more than its 128 MiB for clients.

Each of 4 connections sends 64 CE 211 messages of 8 MiB, less their last byte. The control sends the
same bytes on streams that no handler reads, for which the validator enforces the limit.
"""

from support import IS_CONTROL
from support.memory import get_resident_mib
from support.raw_connection import RawConnection, encode_stream_frame

CONNECTION_COUNT = 4
MESSAGE_LEN = 8 << 20
FRAME_LEN = 15_000
MAX_GROWTH_MIB = 512


def send_incomplete_offer(connection, stream_id):
    data = bytes([211]) + MESSAGE_LEN.to_bytes(4, "little") + b"x" * (MESSAGE_LEN - 1)
    # Without the kind byte at offset 0, no handler starts.
    for index, offset in enumerate(range(int(IS_CONTROL), len(data), FRAME_LEN)):
        frame = encode_stream_frame(stream_id, offset, data[offset : offset + FRAME_LEN])
        connection.send_packet(frame)
        if index % 12 == 0 and not connection.wait_for_acknowledgement():
            return
        if stream_id in connection.reset_codes:
            return


def test_schedule_offer_memory(cluster):
    cluster.start(slot_ms=6000)
    pid = cluster.nodes[0].process.pid
    initial_mib = peak_mib = get_resident_mib(pid)
    connections = []
    for _ in range(CONNECTION_COUNT):
        connections.append(connection := RawConnection(cluster.load_network(), 0))
        while (
            connection.stream_count < 64
            and (connection.stream_count + 1) * (MESSAGE_LEN + 4) <= connection.max_data
            and not connection.close_reason
            and (stream_id := connection.open_stream()) is not None
        ):
            send_incomplete_offer(connection, stream_id)
            for other in connections:
                other.receive_packets()
            if cluster.nodes[0].has_exited():
                raise AssertionError(f"the validator exited at {peak_mib} MiB")
            peak_mib = max(peak_mib, get_resident_mib(pid))
        print(f"{len(connections)} connections: {peak_mib} MiB")
    closed_count = sum(bool(connection.close_reason) for connection in connections)
    assert peak_mib - initial_mib <= MAX_GROWTH_MIB, (
        f"resident memory grew from {initial_mib} to {peak_mib} MiB; the validator closed {closed_count} of {len(connections)} connections"
    )
