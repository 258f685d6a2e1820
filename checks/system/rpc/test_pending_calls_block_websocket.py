"""With 16 pending calls, a WebSocket reads no further call or ping, and returns no error.

A chain is pipelined as docs/rpc.md says. Two guarantors of core 0 are down, so the caller signs the
oldest block for core 1, and sends it on the same connection. The control has 15 pending calls.
"""

import json
import socket
from base64 import b64encode
from contextlib import suppress

import coreguard

from support import IS_CONTROL, require

PENDING_COUNT = 15 if IS_CONTROL else 16
TIMEOUT_SECS = 20
TEXT, PING, PONG = 0x81, 0x89, 0x8A
HANDSHAKE = (
    b"GET / HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n"
)


def open_websocket(port):
    stream = socket.create_connection(("127.0.0.1", port), timeout=TIMEOUT_SECS).makefile("rwb")
    stream.write(HANDSHAKE)
    stream.flush()
    require(b" 101 " in stream.readline(), "the WebSocket handshake failed")
    while stream.readline().strip():
        pass
    return stream


def send_frame(stream, first_byte, payload=b""):
    """The mask is zero. `payload` must be empty, or have 126 to 65,535 bytes."""
    length = b"\xfe" + len(payload).to_bytes(2, "big") if payload else b"\x80"
    stream.write(bytes([first_byte]) + length + bytes(4) + payload)
    stream.flush()


def receive_frame(stream):
    first_byte, length = stream.read(2)
    if length >= 126:
        length = int.from_bytes(stream.read(2 if length == 126 else 8), "big")
    return first_byte, stream.read(length)


def send_submission(stream, call_id, package):
    extrinsics = [b64encode(extrinsic).decode() for extrinsic in package.split_extrinsics()]
    params = [package.core, b64encode(package.encoding).decode(), extrinsics]
    call = {"jsonrpc": "2.0", "id": call_id, "method": "coreguard_submitAndWait", "params": params}
    send_frame(stream, TEXT, json.dumps(call).encode())


def test_pending_calls_block_websocket(cluster):
    cluster.start(validator_count=9, slot_ms=6000)
    network = coreguard.Network.load(cluster.network_path)
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    *stopped_nodes, node = cluster.get_guarantors(0, 0)
    for stopped_node in stopped_nodes:
        stopped_node.stop()
    stream, imports = open_websocket(node.port), []
    for index in range(PENDING_COUNT):
        package = coreguard.build_package(network, key, 0, b"block %d" % index, imports=imports)
        imports = [coreguard.Import(package.hash, 0, is_by_package=True)]
        send_submission(stream, index, package)
    send_frame(stream, PING)
    send_submission(stream, "fallback", coreguard.build_package(network, key, 1, b"block 0"))

    has_pong, responses = False, {}
    with suppress(TimeoutError):
        while "fallback" not in responses:
            first_byte, payload = receive_frame(stream)
            has_pong |= first_byte == PONG
            if first_byte == TEXT:
                response = json.loads(payload)
                responses[response["id"]] = response.get("error", "receipt")
    require(cluster.get_slot() < cluster.rotation_slots, "the first rotation has ended")
    require(set(responses) <= {"fallback"}, f"a call on core 0 has ended: {responses}")
    assert has_pong and responses, f"in {TIMEOUT_SECS} s: has_pong={has_pong}, {responses=}"
