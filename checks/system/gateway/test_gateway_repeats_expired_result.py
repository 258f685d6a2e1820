"""After its clock was set back, a gateway confirms a put from the result of an expired package."""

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
READER_PORT = BASE_PORT + 191
CLOCK_OFFSET_SECS = 0 if IS_CONTROL else -3_600


def test_gateway_repeats_expired_result(cluster):
    def set_clock_offset(offset_secs):
        (cluster.directory / "clock.new").write_text(f"{offset_secs:+}\n")
        (cluster.directory / "clock.new").replace(cluster.directory / "clock")
        time.sleep(2)

    def put_input():
        status, commitment = send_http_request(GATEWAY_PORT, "/put", batch, timeout_secs=100)
        require(status == 200, f"the put got {status}: {commitment[:200]}")
        return commitment

    def get_status():
        return send_http_request(READER_PORT, f"/get/0x{commitment.hex()}", timeout_secs=100)[0]

    cluster.start(retention_slots=20)
    cluster.start_gateway(READER_PORT)
    set_clock_offset(0)
    command = [BINARY, "gateway", "--network", "network.json", "--key", "builder-0.key"]
    cluster.spawn_process(
        [*command, "--core", "0", "--no-strict-nodes", "--listen", f"127.0.0.1:{GATEWAY_PORT}"],
        cluster.directory / "gateway.log",
        build_faketime_environment(FAKETIME_TIMESTAMP_FILE=str(cluster.directory / "clock")),
    )
    is_ready = wait_until(lambda: send_http_request(GATEWAY_PORT, "/ready")[0] == 200, 30)
    require(is_ready, "the gateway is not ready")

    batch = os.urandom(10_000)
    commitment = put_input()
    set_clock_offset(CLOCK_OFFSET_SECS)
    require(get_status() == 200, "the first put is unreadable")
    require(wait_until(lambda: get_status() == 404, 90, 1), "the first put does not expire")
    commitment = put_input()
    status = get_status()
    assert status == 200, f"the second put got 200, and a get right after it {status}"
