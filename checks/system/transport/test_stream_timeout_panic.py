"""A client without a listed key stops a validator with one stream that lacks its first byte.

The stream's data arrives in small pieces behind that gap. The piece that exceeds the reassembly
limit arrives when the stream's 30 s timeout is due. The control sends it 1 s earlier.
"""

import time

from support import IS_CONTROL, SetupError
from support.raw_connection import RawConnection, encode_stream_frame

UNOWNED_STREAM_TIMEOUT_SECS = 30
ATTEMPTS_PER_VALIDATOR = 2


def encode_pieces(indices):
    return b"".join(encode_stream_frame(0, 1 + 2 * index, b"x") for index in indices)


def prepare_connection(cluster, index):
    """Returns a connection just below the reassembly limit, and its stream's deadline."""
    connection = RawConnection(cluster.load_network(), index)
    connection.send_packet(encode_pieces([0]))
    connection.wait_for_acknowledgement()
    deadline = time.monotonic() + UNOWNED_STREAM_TIMEOUT_SECS
    # Over 768 KiB of datagrams make the validator read the stream unordered.
    packets = [encode_pieces([0]) + bytes(1_150)] * 700
    packets += [encode_pieces(range(start, start + 100)) for start in range(1, 2_000, 100)]
    for packet in packets:
        connection.send_packet(packet)
        if not connection.wait_for_acknowledgement():
            break
    return deadline, connection


def test_stream_timeout_panic(cluster):
    cluster.start(slot_ms=6000)
    attempts = [
        prepare_connection(cluster, index)
        for _ in range(ATTEMPTS_PER_VALIDATOR)
        for index in range(6)
    ]
    if time.monotonic() > attempts[0][0] - 2:
        raise SetupError("preparing the connections took over 28 s")
    for deadline, connection in attempts:
        send_time = deadline - IS_CONTROL
        while time.monotonic() < send_time - 0.03:
            for _, other in attempts:
                other.receive_packets()
            time.sleep(0.01)
        packet = encode_pieces(range(2_001, 2_151))
        while time.monotonic() < send_time:
            pass
        connection.send_packet(packet)
    time.sleep(5)
    stopped = [node for node in cluster.nodes if node.has_exited()]
    if stopped:
        log = stopped[0].read_log()
        print(log[max(0, log.find("panicked at")) :])
    assert not stopped, f"{len(stopped)} of 6 validators have exited"
