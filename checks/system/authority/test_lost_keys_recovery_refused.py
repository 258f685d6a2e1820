"""With a third of the scheduled keys left, the survivors refuse every new schedule record.

Four of six keys are lost and replaced as the operator guide says. In the control three are.
"""

from support import IS_CONTROL, require, wait_until

LOST_COUNT = 3 if IS_CONTROL else 4
TIMEOUT_SECS = 90


def test_lost_keys_recovery_refused(cluster):
    cluster.start(slot_ms=250, epoch_slots=20, rotation_slots=10, horizon_epochs=1)
    require(cluster.submit_file(cluster.create_file(10_000)).fields, "no receipt")
    for index in range(LOST_COUNT):
        cluster.nodes[index].stop()
    for index in range(LOST_COUNT):
        cluster.replace_validator(index)

    def has_recovered():
        status = cluster.get_status("--samples", 0)
        return status["has_quorum"] and not status["has_schedule_ended"]

    is_recovered = wait_until(has_recovered, TIMEOUT_SECS, 1)
    result = cluster.submit_file(cluster.create_file(10_000), "--timeout-secs", 20)
    last_line = (cluster.directory / "authority.log").read_text().splitlines()[-1]
    summary = f"recovered: {is_recovered}, submit exited with {result.status}; {last_line[:200]}"
    assert not (not is_recovered and result.status != 0), summary
