"""After an outage, two of six honest validators run for 7 s without their data volumes.

Once all six are up with their disks, a resumed `submit` must end in a receipt or `Expired`. In the
control, the outage is the same and the volumes stay attached.
"""

from support import IS_CONTROL
from support.split_report import create_split_report


def test_undecided_without_liar(cluster):
    cluster.start(slot_ms=500)
    path, _ = create_split_report(cluster, is_disk_detached=not IS_CONTROL)
    first_slot = cluster.get_slot()
    for _ in range(3):
        result = cluster.submit_file(path, "--timeout-secs", 30)
        print(f"submit: exit {result.status} {result.last_error}")
        if result.status == 0:
            print("the resumed submit returned a receipt")
            return
    cluster.submit_file(cluster.create_file(1000)).require_success()
    status = cluster.get_status()
    print(
        {
            name: status[name]
            for name in ("live_count", "syncing_validators", "incomplete_validators")
        }
    )
    raise AssertionError(
        f"no final answer after {cluster.get_slot() - first_slot:.0f} slots on a healthy network"
    )
