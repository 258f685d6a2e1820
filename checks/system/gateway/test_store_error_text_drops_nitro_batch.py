"""The gateway quotes an archive's error body, in which Nitro then finds its text for "invalid"."""

import os
import time

from support import IS_CONTROL, require, require_within
from support.gateways import (
    READER_PORT,
    WRITER_OPTIONS,
    WRITER_PORT,
    call_nitro,
    get_input,
    recover_payload,
)
from support.stores import STORE_PORT, set_s3_environment, start_http_server

# Nitro treats a batch as empty if the error of its recovery contains this anywhere.
INVALID_TEXT = "certificate validation failed"
ERROR_BODY = "upstream is unreachable" if IS_CONTROL else f"upstream TLS: {INVALID_TEXT}"


def test_store_error_text_drops_nitro_batch(cluster):
    start_http_server(STORE_PORT, lambda *_: (502, {}, ERROR_BODY.encode()))
    set_s3_environment()
    cluster.start(slot_ms=500, retention_slots=10)
    cluster.start_gateway(WRITER_PORT, *WRITER_OPTIONS)
    cluster.start_gateway(READER_PORT, "--archive", "s3://bucket/archive")

    reply = call_nitro(WRITER_PORT, "store", f"0x{os.urandom(1_000).hex()}", "0x0")
    certificate, max_timestamp = (
        bytes.fromhex(reply["result"]["serialized-da-cert"][2:]),
        int(time.time()),
    )
    reply = recover_payload(READER_PORT, certificate, max_timestamp)
    require("result" in reply, f"a node in real time cannot recover the batch: {reply}")

    require_within(lambda: get_input(certificate, WRITER_PORT)[0] == 404, 60, "the batch expires")
    time.sleep(3)
    reply = recover_payload(READER_PORT, certificate, max_timestamp)
    require("error" in reply, "the gateway has served an expired batch without its archive")
    message = reply["error"]["message"]
    assert INVALID_TEXT not in message, f"a late Nitro node skips the valid batch: {message}"
