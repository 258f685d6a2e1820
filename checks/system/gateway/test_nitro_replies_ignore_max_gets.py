"""A Nitro reply stops counting towards `--max-gets` before it is sent, so memory has no bound."""

import json
import os
import socket

from support import IS_CONTROL
from support.gateways import READER_PORT, WRITER_OPTIONS, WRITER_PORT, put_input
from support.memory import get_resident_mib

INPUT_LEN = 12_607_488
CONNECTION_COUNT = 30
MAX_MEMORY_MIB = 300


def test_nitro_replies_ignore_max_gets(cluster):
    cluster.start()
    cluster.start_gateway(WRITER_PORT, *WRITER_OPTIONS)
    cluster.start_gateway(READER_PORT, "--max-gets", 2)
    pid, commitment = cluster.processes[-1].pid, put_input(os.urandom(INPUT_LEN))

    params = ["0x1", f"0x{'00' * 32}", f"0x{'00' * 40}{commitment.hex()}"]
    call = json.dumps({"id": 1, "method": "daprovider_recoverPayload", "params": params})
    request = f"POST /nitro HTTP/1.1\r\nHost: gateway\r\nContent-Length: {len(call)}\r\n\r\n{call}"
    if IS_CONTROL:
        request = f"GET /get/0x{commitment.hex()} HTTP/1.1\r\nHost: gateway\r\n\r\n"
    connections = []
    for _ in range(CONNECTION_COUNT):
        connections.append(socket.create_connection(("127.0.0.1", READER_PORT), timeout=30))
        connections[-1].sendall(request.encode())
        # The rest of the reply stays unread, as on a slow link.
        connections[-1].recv(100)
    resident_mib = get_resident_mib(pid)
    assert resident_mib < MAX_MEMORY_MIB, (
        f"with --max-gets 2, {CONNECTION_COUNT} unread replies take {resident_mib} MiB"
    )
