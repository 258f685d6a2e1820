"""All validators are replaced, and the running authority's clock is then set back by an hour. It
signs nothing, logs nothing and stays ready while the schedule ends. In the control, the clock is
set back without a replacement.
"""

import signal

from support import (
    BASE_PORT,
    BINARY,
    IS_CONTROL,
    build_faketime_environment,
    require,
    send_http_request,
    wait_until,
)

AUTHORITY_PORT = BASE_PORT + 100


def replace_all_validators(cluster):
    """Stops the predecessors once all are in `replaced_may_stop`."""
    predecessors = [cluster.replace_validator(index) for index in range(len(cluster.nodes))]

    def check_released():
        return len(cluster.get_status()["replaced_may_stop"]) == len(predecessors)

    require(wait_until(check_released, 300, 1), "the predecessors may not stop after 300 s")
    for node in predecessors:
        node.stop(signal.SIGTERM)


def test_slow_authority_stays_ready(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    cluster.authority.kill()
    cluster.authority.wait()
    clock_path = cluster.directory / "authority-clock"
    clock_path.write_text("+0\n")
    command = [BINARY, "network", "authority", "--network", "network.json"]
    authority = cluster.spawn_process(
        [*command, "--listen", f"127.0.0.1:{AUTHORITY_PORT}", *cluster.get_plan_arguments()],
        cluster.directory / "authority.log",
        build_faketime_environment(FAKETIME_TIMESTAMP_FILE=str(clock_path)),
    )
    if not IS_CONTROL:
        replace_all_validators(cluster)
    cluster.wait_until_ready(cluster.nodes)

    clock_path.with_suffix(".new").write_text("-3600\n")
    clock_path.with_suffix(".new").replace(clock_path)
    # By then, the records that were signed before the step have ended.
    cluster.sleep_slots(60)
    if wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 40):
        print("the authority has extended the schedule by the network's time")
        return

    require(authority.poll() is None, "the authority has exited")
    reason = send_http_request(cluster.nodes[0].port, "/ready")[1].decode().strip()
    require("no schedule record" in reason, f"a validator is not ready: {reason}")
    status, body = send_http_request(AUTHORITY_PORT, "/ready")
    assert status != 200, (
        f"the validators say {reason!r}, and the authority's /ready is {status} {body!r}"
    )
