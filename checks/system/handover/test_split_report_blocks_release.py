"""A validator that holds a shard of an undecided report is replaced. No validator lies.

`status` must list it in `replaced_may_stop`. In the control, the same outage leaves no undecided
report.
"""

from support import IS_CONTROL, require, wait_until
from support.split_report import create_split_report


def test_split_report_blocks_release(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=10, horizon_epochs=8)
    _, holders = create_split_report(cluster, is_disk_detached=not IS_CONTROL)
    cluster.submit_file(cluster.create_file(1000)).require_success()
    cluster.replace_validator(cluster.nodes.index(holders[1]))

    def is_replaced():
        status = cluster.get_status()
        return status["replaced_still_needed"] or status["replaced_may_stop"]

    require(wait_until(is_replaced, 90, 1), "the replacement did not take effect")
    first_slot = cluster.get_slot()
    may_stop = wait_until(lambda: cluster.get_status()["replaced_may_stop"], 75, 1)
    status = cluster.get_status()
    fields = {
        name: status[name]
        for name in ("replaced_still_needed", "replaced_may_stop", "incomplete_validators")
    }
    assert may_stop, (
        f"{(cluster.get_slot() - first_slot) / 10:.0f} epochs after the replacement: {fields}"
    )
