"""The RPC port's 413 and 403 reach a client that writes its whole body first as a broken pipe.

With --control the client sends only the header before it reads.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import IS_CONTROL, run_script, send_http_request


def post_body(port, body_len, host):
    headers = {"Content-Type": "application/json", "Content-Length": str(body_len), "Host": host}
    status, body = send_http_request(port, "/", b"" if IS_CONTROL else b" " * body_len, 10, headers)
    return status or body.decode()


def run_scenario(cluster):
    cluster.start()
    port = cluster.nodes[0].port
    results = [
        post_body(port, 21 << 20, "localhost"),
        post_body(port, 16 << 20, "unlisted.example"),
    ]
    return results != [413, 403], f"an oversize call and an unlisted Host got {results}"


run_script(run_scenario)
