"""Requests to a gateway."""

import json

from . import BASE_PORT, require, send_http_request

WRITER_PORT, READER_PORT = BASE_PORT + 190, BASE_PORT + 191
WRITER_OPTIONS = ["--key", "builder-0.key", "--core", "0"]
JSON_HEADERS = {"Content-Type": "application/json"}


def put_input(data, port=WRITER_PORT):
    status, commitment = send_http_request(port, "/put", data, timeout_secs=100)
    require(status == 200, f"the put got {status}: {commitment[:200]}")
    return commitment


def get_input(commitment, port=READER_PORT, query=""):
    return send_http_request(port, f"/get/0x{commitment.hex()}{query}", timeout_secs=100)


def get_event_index(commitment):
    return int.from_bytes(commitment[9:17], "little")


def call_json_rpc(port, path, method, *params):
    call = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
    status, body = send_http_request(port, path, call, 100, JSON_HEADERS)
    require(status == 200, f"{method} got {status}: {body[:200]}")
    return json.loads(body)


def call_nitro(port, method, *params):
    return call_json_rpc(port, "/nitro", f"daprovider_{method}", *params)


def recover_payload(port, certificate, max_timestamp, block_hash=bytes(32)):
    """A `block_hash` of zeros is that of a poster, whose batch is not included yet."""
    integers = [0, max_timestamp, 0, 0, 0]
    message = b"".join(value.to_bytes(8, "big") for value in integers) + certificate
    return call_nitro(port, "recoverPayload", "0x1", f"0x{block_hash.hex()}", f"0x{message.hex()}")
