"""A gateway fails every retry of an input that it first took while its clock was ahead."""

import os
import time

from support import (
    BASE_PORT,
    BINARY,
    IS_CONTROL,
    build_faketime_environment,
    require,
    send_http_request,
    wait_until,
)

GATEWAY_PORT = BASE_PORT + 190
CLOCK_OFFSET_SECS = 3_600
TIMEOUT_SECS = 5
RETRY_COUNT = 8


def put_input(data):
    status, body = send_http_request(GATEWAY_PORT, "/put", data, timeout_secs=30)
    print(status, "" if status == 200 else body[:200])
    return status


def test_gateway_keeps_future_anchor(cluster):
    def set_clock_offset(offset_secs):
        (cluster.directory / "clock.new").write_text(f"{offset_secs:+}\n")
        (cluster.directory / "clock.new").replace(cluster.directory / "clock")
        time.sleep(2)

    cluster.start()
    set_clock_offset(0)
    command = [BINARY, "gateway", "--network", "network.json", "--key", "builder-0.key"]
    command += ["--core", "0,1", "--listen", f"127.0.0.1:{GATEWAY_PORT}"]
    cluster.spawn_process(
        [*command, "--timeout-secs", TIMEOUT_SECS],
        cluster.directory / "gateway.log",
        build_faketime_environment(FAKETIME_TIMESTAMP_FILE=str(cluster.directory / "clock")),
    )
    is_ready = wait_until(lambda: send_http_request(GATEWAY_PORT, "/ready")[0] == 200, 30)
    require(is_ready and put_input(os.urandom(1_000)) == 200, "the first put failed")

    batch = os.urandom(10_000)
    set_clock_offset(CLOCK_OFFSET_SECS)
    put_input(os.urandom(10_000) if IS_CONTROL else batch)
    set_clock_offset(0)
    has_recovered = wait_until(lambda: put_input(os.urandom(1_000)) == 200, 30)
    require(has_recovered, "other inputs fail too after the clock's correction")

    if any(put_input(batch) == 200 for _ in range(RETRY_COUNT)):
        print("the input was certified after the clock's correction")
        return
    require(put_input(os.urandom(1_000)) == 200, "other inputs fail too")
    raise AssertionError(
        f"{RETRY_COUNT} retries with a correct clock failed, while other inputs got 200"
    )
