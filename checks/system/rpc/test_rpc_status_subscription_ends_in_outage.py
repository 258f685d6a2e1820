"""`coreguard_subscribePackageStatus` ends after one failed lookup, before any final status."""

import json
import socket
from contextlib import suppress

from support import IS_CONTROL, require


def subscribe_status(port, package_hash):
    connection = socket.create_connection(("127.0.0.1", port), timeout=20)
    connection.sendall(
        b"GET / HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n"
    )
    require(b" 101 " in connection.recv(4096), "the WebSocket handshake failed")
    method = "coreguard_subscribePackageStatus"
    request = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": [package_hash]})
    # A text frame with a 16-bit length and a zero mask.
    header = b"\x81\xfe" + len(request).to_bytes(2, "big") + bytes(4)
    connection.sendall(header + request.encode())
    return connection


def receive_until(connection, marker):
    """Returns the bytes received up to `marker`, the end of the stream or the socket's timeout."""
    received = b""
    with suppress(TimeoutError):
        while marker not in received and (data := connection.recv(4096)):
            received += data
    return received


def test_rpc_status_subscription_ends_in_outage(cluster):
    cluster.start()
    with subscribe_status(cluster.nodes[0].port, "0x" + "11" * 32) as connection:
        require(b'"unknown"' in receive_until(connection, b'"unknown"'), "no first status")
        for node in cluster.nodes[4 if IS_CONTROL else 3 :]:
            node.stop()
        _, marker, message = receive_until(connection, b'"error":').partition(b'"error":')
    if marker:
        raise AssertionError(f"the subscription ended with {message.decode()}")
    print("the subscription sent no error")
