"""Three WebSockets without a builder key make a validator hold over 900 MiB of requests.

docs/rpc.md allows 64 MiB for each client, and 256 MiB in total. Each request has 19 MiB of JSON
whitespace after its object. The control has 64 KiB.
"""

import json
import re
import socket
import time
from base64 import b64encode
from pathlib import Path
from threading import Thread

import coreguard

from support import IS_CONTROL, require

CONNECTION_COUNT, CALLS_PER_CONNECTION = 3, 16
# A frame with a 64-bit length must exceed 65,535 bytes.
PADDING_LEN = 64 << 10 if IS_CONTROL else 19 << 20
# The total of 256 MiB, and as much again for copies and the allocator.
MAX_GROWTH_MIB = 512
HANDSHAKE = (
    b"GET / HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n"
)


def open_websocket(port):
    """Returns a connection whose responses a thread discards."""
    connection = socket.create_connection(("127.0.0.1", port), timeout=60)
    connection.sendall(HANDSHAKE)
    require(b" 101 " in connection.recv(4096), "the WebSocket handshake failed")

    def discard_responses():
        while connection.recv(1 << 20):
            pass

    Thread(target=discard_responses, daemon=True).start()
    return connection


def encode_frame(params):
    """Returns a text frame with a 64-bit length and a zero mask."""
    call = {"jsonrpc": "2.0", "id": 1, "method": "coreguard_submitAndWait", "params": params}
    text = json.dumps(call) + " " * PADDING_LEN
    return b"\x81\xff" + len(text).to_bytes(8, "big") + bytes(4) + text.encode()


def get_resident_mib(node):
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.search(r"VmRSS:\s*(\d+)", status)[1]) >> 10


def test_websocket_requests_exceed_memory_limit(cluster):
    cluster.start()
    network, node = coreguard.Network.load(cluster.network_path), cluster.nodes[0]
    cluster.generate_key("unauthorized.key")
    key = coreguard.load_key(cluster.directory / "unauthorized.key")
    # The submission retries until this anchor slot has started.
    anchor_slot = int(cluster.get_slot()) + 80
    package = coreguard.build_package(network, key, 0, b"", anchor_slot=anchor_slot)
    frame = encode_frame([0, b64encode(package.encoding).decode(), []])
    initial_mib = get_resident_mib(node)
    connections = [open_websocket(node.port) for _ in range(CONNECTION_COUNT)]
    for connection in connections:
        for _ in range(CALLS_PER_CONNECTION):
            connection.sendall(frame)
    time.sleep(5)
    growth_mib = get_resident_mib(node) - initial_mib
    print(f"the validator grew by {growth_mib} MiB")
    assert growth_mib <= MAX_GROWTH_MIB
