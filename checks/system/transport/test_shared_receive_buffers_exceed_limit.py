"""A client makes each kilobyte of its unread stream data keep 64 KB of memory allocated.

Each packet has stream data behind a gap, and is sent in one system call with 62 datagrams that belong
to no connection. The validator copies such a batch into one allocation, and charges only the packet.
In the control, the other datagrams come from another port.
"""

import os
import socket
import struct
import time

import pytest

from support import IS_CONTROL, require
from support.memory import get_resident_mib
from support.raw_connection import RawConnection, encode_stream_frame

CONNECTION_COUNT = 32
PACKETS_PER_CONNECTION = 700
DATA_LEN = 950
FILLER_COUNT = 62
UDP_SEGMENT = 103
# Four times the documented limit. The test stops here, so that it does not exhaust the host.
MAX_GROWTH_MIB = 512


def send_segments(udp_socket, address, datagrams):
    option = (socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", len(datagrams[0])))
    udp_socket.sendmsg(datagrams, [option], 0, address)


def encrypt_packet(connection, frames):
    number, connection.next_number = connection.next_number, connection.next_number + 1
    header = bytes([0x43]) + connection.quic._peer_cid.cid + number.to_bytes(4, "big")
    return connection.crypto.encrypt_packet(header, frames, number)


@pytest.mark.ci
def test_shared_receive_buffers_exceed_limit(cluster):
    cluster.start()
    network, pid = cluster.load_network(), cluster.nodes[0].process.pid
    other_socket, filler = socket.socket(type=socket.SOCK_DGRAM), b"\x40" + os.urandom(2000)
    initial_mib, growth_mib, data_len, start_time = get_resident_mib(pid), 0, 0, time.monotonic()
    connections = []
    while len(connections) < CONNECTION_COUNT and growth_mib <= MAX_GROWTH_MIB:
        connection = RawConnection(network, 0)
        connections.append(connection)
        stream_id = connection.open_stream()
        for packet_index in range(PACKETS_PER_CONNECTION):
            frame = encode_stream_frame(stream_id, 1 + packet_index * DATA_LEN, bytes(DATA_LEN))
            packet = encrypt_packet(connection, frame)
            fillers = [filler[: len(packet)]] * FILLER_COUNT
            if IS_CONTROL:
                send_segments(connection.socket, connection.address, [packet])
                send_segments(other_socket, connection.address, fillers)
            else:
                send_segments(connection.socket, connection.address, [packet, *fillers])
            data_len += DATA_LEN
            # This keeps the validator's socket buffer from overflowing.
            if packet_index % 20 == 19:
                require(connection.wait_for_acknowledgement(), "the connection has ended")
        growth_mib = max(growth_mib, get_resident_mib(pid) - initial_mib)
    print(f"{data_len >> 20} MiB in {time.monotonic() - start_time:.1f} s: {growth_mib} MiB more")
    assert growth_mib <= MAX_GROWTH_MIB, (
        f"the validator's memory grew by {growth_mib} MiB for {data_len >> 20} MiB of stream data, although all clients share 128 MiB of buffers"
    )
