"""In an outage that outlasts the schedule, `status` counts no holders among restarted validators.

Exactly R validators hold the packages, which is the runbook's row "`fewest_holders` is near
`recovery_threshold`". In the control, the schedule outlasts the outage.
"""

from support import IS_CONTROL, require
from support.load import certify_files, find_read_error

EPOCH_SLOTS = 20


def test_status_omits_holders_after_schedule_end(cluster):
    horizon_epochs = 24 if IS_CONTROL else 1
    cluster.start(
        slot_ms=500, epoch_slots=EPOCH_SLOTS, rotation_slots=5, horizon_epochs=horizon_epochs
    )
    files = certify_files(cluster, 2)
    cluster.sleep_slots(8)
    for node in cluster.nodes:
        node.stop()
    survivors = cluster.nodes[:3]
    cluster.start_nodes(survivors, lambda node: node.is_listening())
    cluster.sleep_until(3 * EPOCH_SLOTS + 4)

    status = cluster.get_status()
    require(status["has_schedule_ended"] != IS_CONTROL, f"status is {status}")
    require(find_read_error(cluster, files[0]) is None, "the package is unreadable")
    metrics = [node.get_metric("fewest_holders") for node in survivors]
    assert status["fewest_holders"] == len(survivors), (
        f"status samples {status['sampled_package_count']} packages, and the metrics are {metrics}"
    )
