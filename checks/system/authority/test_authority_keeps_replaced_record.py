"""Validator 0 holds a record that its five peers contradict. After an outage it is the first to
return, and an authority without a records file starts. Once validator 0 has replaced its record,
the authority must extend the schedule. In the control the authority starts after that
replacement.
"""

from support import IS_CONTROL, require, wait_until
from support.split_records import split_schedule

REMAINING_METRIC = "schedule_remaining_seconds"


def test_authority_keeps_replaced_record(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=4)
    node, *others = cluster.nodes
    split_schedule(cluster, 40, 16)

    cluster.horizon_epochs = 400
    node.start()
    cluster.sleep_slots(4)
    if not IS_CONTROL:
        cluster.start_authority("--records", "second-host.records")
    cluster.sleep_slots(16)
    for each in others:
        each.start()
    require(wait_until(lambda: node.process.poll() is not None, 30), "validator 0 has not exited")
    node.start()
    for _ in range(180):
        cluster.sleep_slots(1)
        if cluster.authority.poll() is not None:
            cluster.start_authority("--records", "second-host.records")
        if (others[0].get_metric(REMAINING_METRIC) or 0) > 1_000:
            print("the authority has extended the schedule")
            return
    print((cluster.directory / "authority.log").read_text().splitlines()[-1])
    result = cluster.submit_file(cluster.create_file(1000), "--timeout-secs", 5)
    print(f"submit exits with {result.status}: {result.last_error}")
    remaining_secs = [each.get_metric(REMAINING_METRIC) for each in cluster.nodes]
    raise AssertionError(
        f"the running authority has signed nothing; remaining seconds: {remaining_secs}"
    )
