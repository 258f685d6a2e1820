"""A batcher's gateway without `--strict-from` confirms a put that strict nodes skip.

The network's time is an hour ahead of the L1's and the batcher's, except in the control.
"""

import time

import pytest

from support import IS_CONTROL, require, send_http_request
from support.gateways import READER_PORT, WRITER_OPTIONS, WRITER_PORT, recover_payload
from support.network_offset import start_with_offset


@pytest.mark.ci
def test_gateway_confirms_skipped_batch(cluster):
    start_with_offset(cluster)
    cluster.start_gateway(WRITER_PORT, *WRITER_OPTIONS)
    cluster.start_gateway(READER_PORT, "--strict-from", 0)
    status, body = send_http_request(WRITER_PORT, "/put", b"batch", timeout_secs=100)
    if status != 200:
        require(not IS_CONTROL and b"--no-strict-nodes" in body, f"the put got {status}: {body}")
        return
    reply = recover_payload(READER_PORT, body, int(time.time()), block_hash=bytes([1] * 32))
    assert "result" in reply, f"the put was confirmed, but a strict node gets {reply}"
