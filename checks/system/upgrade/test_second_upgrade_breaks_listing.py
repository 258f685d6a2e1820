"""After a rollback that is shorter than retention and a second upgrade, `list` fails.

0.3.0 has deleted expired packages that the halted ledger still retains as certified. In the control,
the validators restart with this release instead of 0.3.0.
"""

import signal

from support import (
    BINARY,
    IS_CONTROL,
    get_release_binary,
    operator_steps,
    require,
    require_within,
    wait_until,
)
from support.load import run_load

RETENTION_SLOTS = 240
ROLLBACK_SLOTS = 150


def test_second_upgrade_breaks_listing(cluster):
    release = cluster.binary = get_release_binary("7ca1b54f")
    cluster.start(slot_ms=250, rotation_slots=5, retention_slots=RETENTION_SLOTS)
    operator_steps.stop_authority(cluster)

    def restart_nodes(binary):
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
            node.start(binary)
            cluster.wait_until_ready([node])

    def wait_for_closed_slots():
        slot = cluster.get_slot() - 20
        require_within(
            lambda: (cluster.get_status("--samples", 0)["first_open_slot"] or 0) > slot,
            60,
            "the ledger has certified the history",
            1,
        )

    with run_load(cluster, 2000):
        cluster.sleep_until(RETENTION_SLOTS + 20)
        cluster.binary = BINARY
        restart_nodes(BINARY)
        wait_for_closed_slots()
        rollback_slot = cluster.get_slot()
        restart_nodes(BINARY if IS_CONTROL else release)
        cluster.sleep_slots(ROLLBACK_SLOTS)
        restart_nodes(BINARY)
        require(cluster.get_slot() < rollback_slot + RETENTION_SLOTS, "the rollback was too long")
        wait_for_closed_slots()

    def run_list():
        return cluster.run_client("list", "--core", 0, timeout_secs=30)

    result = run_list()
    assert result.status == 0 or wait_until(lambda: run_list().status == 0, 3), (
        f"{result.last_error}; status shows {operator_steps.list_faults(cluster)}"
    )
