"""The gateway reads an error body of its archive without a limit, and copies it several times."""

import os
import re
import time
from pathlib import Path

from support import IS_CONTROL, require, require_within
from support.gateways import READER_PORT, WRITER_OPTIONS, WRITER_PORT, get_input, put_input
from support.stores import STORE_PORT, set_s3_environment, start_http_server

# The test bounds it. A store can send until the timeout of 30 s, for each of 64 concurrent gets.
ERROR_BODY_LEN = 1_000 if IS_CONTROL else 200 << 20
MAX_MEMORY_MIB = 150


def test_store_error_body_exhausts_memory(cluster):
    start_http_server(STORE_PORT, lambda *_: (400, {}, b"x" * ERROR_BODY_LEN))
    set_s3_environment()
    cluster.start(slot_ms=500, retention_slots=10)
    cluster.start_gateway(WRITER_PORT, *WRITER_OPTIONS)
    cluster.start_gateway(READER_PORT, "--archive", "s3://bucket")
    status_path = Path(f"/proc/{cluster.processes[-1].pid}/status")
    commitment = put_input(os.urandom(1_000))
    require_within(lambda: get_input(commitment, WRITER_PORT)[0] == 404, 60, "the input expires")
    time.sleep(3)

    status, body = get_input(commitment)
    require(status == 503, f"the get has status {status}: {body[:200]}")
    peak_mib = int(re.search(r"VmHWM:\s*(\d+)", status_path.read_text())[1]) >> 10
    log_len = (cluster.directory / f"gateway-{READER_PORT}.log").stat().st_size
    assert peak_mib < MAX_MEMORY_MIB, (
        f"one get of 1,000 bytes took {peak_mib} MiB, sent {len(body)} bytes and logged {log_len}"
    )
