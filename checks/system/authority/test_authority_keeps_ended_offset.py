"""A network keeps a time offset, which an outage of all validators then ends. The running authority
keeps the offset, blames its correct clock and never signs again. In the control, the clocks were
never wrong.
"""

import signal

from support import IS_CONTROL, require, wait_until

OFFSET_SECS = 20
TIMEOUT_SECS = 60


def test_authority_keeps_ended_offset(cluster):
    cluster.start(
        slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2, has_fake_clocks=True
    )
    for offset_secs in () if IS_CONTROL else (OFFSET_SECS, 0):
        for node in cluster.nodes:
            node.set_clock_offset(offset_secs)
        cluster.sleep_slots(12)
        cluster.wait_until_ready(cluster.nodes)
    result = cluster.submit_file(cluster.create_file(1_000))
    require(result.status == 0, f"no receipt before the outage: {result.last_error}")

    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
    cluster.sleep_slots(2 * (OFFSET_SECS + 5))
    for node in cluster.nodes:
        node.start()
    # By then, the records that were signed before the outage have ended.
    cluster.sleep_slots(40)
    if wait_until(lambda: all(node.is_ready() for node in cluster.nodes), TIMEOUT_SECS):
        print("the authority has extended the schedule after the outage")
        return

    status = cluster.get_status()
    require(status["live_count"] == len(cluster.nodes), "a validator did not start")
    require(cluster.authority.poll() is None, "the authority has exited")
    last_line = (cluster.directory / "authority.log").read_text().splitlines()[-1]
    cluster.authority.kill()
    cluster.authority.wait()
    cluster.start_authority()
    cluster.wait_until_ready(cluster.nodes)
    assert not status["has_schedule_ended"], (
        f"has_schedule_ended={status['has_schedule_ended']} with skewed_validators={status['skewed_validators']}, until the authority was restarted. It logged: {last_line}"
    )
