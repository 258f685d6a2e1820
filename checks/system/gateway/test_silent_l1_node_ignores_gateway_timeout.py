"""The L1 node of a strict gateway accepts requests, and answers none.

A get must end at `--timeout-secs`. In the control, the L1 node answers with status 500.
"""

import time

from support import IS_CONTROL, require
from support.gateways import READER_PORT, WRITER_OPTIONS, WRITER_PORT, get_input, put_input
from support.stores import STORE_PORT, start_http_server


def handle_request(*_):
    time.sleep(0 if IS_CONTROL else 3600)
    return 500, {}, b""


def test_silent_l1_node_ignores_gateway_timeout(cluster):
    cluster.start()
    start_http_server(STORE_PORT, handle_request)
    cluster.start_gateway(WRITER_PORT, *WRITER_OPTIONS)
    options = ["--strict-from", "1", "--l1-rpc-url", f"http://127.0.0.1:{STORE_PORT}"]
    cluster.start_gateway(READER_PORT, *options, "--timeout-secs", "3")
    commitment, start_time = put_input(b"batch"), time.monotonic()
    status, body = get_input(commitment, query="?l1_inclusion_block_number=1")
    elapsed_secs = time.monotonic() - start_time
    require(status == 503, f"the get has status {status}: {body}")
    assert elapsed_secs < 10, f"the get took {elapsed_secs:.0f} s with --timeout-secs 3"
