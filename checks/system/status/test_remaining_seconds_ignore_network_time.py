"""After all clocks were ahead and are corrected, `schedule_remaining_seconds` is too high by the
network's offset. In the control the clocks are never ahead.
"""

from support import (
    BINARY,
    IS_CONTROL,
    build_offset_environment,
    require,
    send_http_request,
    wait_until,
)

OFFSET_SECS = 0 if IS_CONTROL else 7200


def test_remaining_seconds_ignore_network_time(cluster):
    cluster.start(slot_ms=500, epoch_slots=20, horizon_epochs=3, has_fake_clocks=True)
    cluster.authority.kill()
    for node in cluster.nodes:
        node.set_clock_offset(OFFSET_SECS)
    command = [BINARY, "network", "authority", "--network", "network.json"]
    authority = cluster.spawn_process(
        [*command, *cluster.get_plan_arguments(), "--records", "second.records"],
        cluster.directory / "authority.log",
        build_offset_environment(OFFSET_SECS),
    )
    cluster.sleep_slots(10)
    cluster.wait_until_ready(cluster.nodes)
    for node in cluster.nodes:
        node.set_clock_offset(0)
    cluster.sleep_slots(6)
    require(cluster.submit_file(cluster.create_file(100)).fields, "no receipt")
    authority.kill()

    node = cluster.nodes[0]
    has_ended = wait_until(lambda: b"no schedule" in send_http_request(node.port, "/ready")[1], 60)
    require(has_ended, "the schedule did not end")
    remaining_secs = node.get_metric("schedule_remaining_seconds")
    assert remaining_secs <= 0, f"signing has stopped with {remaining_secs:.0f} remaining seconds"
