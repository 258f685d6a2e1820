"""The RPC port's 413 and 403 reach a client that writes its whole body first as a broken pipe.

In the control the client sends only the header before it reads.
"""

from support import IS_CONTROL, send_http_request


def post_body(port, body_len, host):
    headers = {"Content-Type": "application/json", "Content-Length": str(body_len), "Host": host}
    status, body = send_http_request(port, "/", b"" if IS_CONTROL else b" " * body_len, 10, headers)
    return status or body.decode()


def test_rpc_refusal_is_broken_pipe(cluster):
    cluster.start()
    port = cluster.nodes[0].port
    results = [
        post_body(port, 21 << 20, "localhost"),
        post_body(port, 16 << 20, "unlisted.example"),
    ]
    assert results == [413, 403], f"an oversize call and an unlisted Host got {results}"
