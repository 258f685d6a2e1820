"""Sixteen stalled uploads fill the request budget, so that every JSON-RPC call is refused.

In the control there are fifteen.
"""

import json
import socket
import time
from contextlib import suppress

from support import IS_CONTROL, send_http_request

HEADER = b"POST / HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 17000000\r\n\r\n"
CALL = json.dumps({"jsonrpc": "2.0", "id": 1, "method": "syncState"})
CALL_COUNT = 6


def test_rpc_stalled_bodies_block_all_calls(cluster):
    cluster.start()
    port, refusal_count = cluster.nodes[0].port, 0
    uploads = [
        socket.create_connection(("127.0.0.1", port)) for _ in range(15 if IS_CONTROL else 16)
    ]
    for upload in uploads:
        upload.sendall(HEADER + b" " * (16 << 20))
    for _ in range(CALL_COUNT):
        time.sleep(10)
        for upload in uploads:
            with suppress(OSError):
                upload.sendall(b" ")
        _, body = send_http_request(port, "/", CALL, headers={"Content-Type": "application/json"})
        refusal_count += b'"result"' not in body
    assert refusal_count <= 2, (
        f"{refusal_count} of {CALL_COUNT} syncState calls in 60 s were refused"
    )
