"""Replaces three of six validators under 5c6e8ca, and stops each predecessor once it may stop. All
validators are upgraded at once, and the successors restart once more before the last two
validators are up. They then never assure the earlier package again. In the control they do not
restart.

With `is_rollback`, the network has instead been upgraded and rolled back before the takeovers.
"""

import signal
import time

import pytest

from support import BINARY, IS_CONTROL, get_release_binary, require, wait_until
from support.releases import upgrade_node


@pytest.mark.parametrize("is_rollback", [False, True])
def test_restart_after_upgrade_blocks_successors(cluster, is_rollback):
    cluster.binary = get_release_binary("5c6e8ca")
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=4)
    package_hash = cluster.submit_file(cluster.create_file(10_000)).fields["package_hash"]
    predecessors, successors = cluster.nodes[:3], [cluster.create_node() for _ in range(3)]
    cluster.sleep_until(30)
    cluster.nodes[:3] = successors
    cluster.write_desired_state()
    if is_rollback and not IS_CONTROL:
        for node in successors:
            node.start(BINARY)
        for node in successors:
            checkpoint_path = node.data_directory / "state/custody-cursor"
            require(wait_until(checkpoint_path.exists, 60, 0.05), "no checkpoint after 60 s")
            node.stop(signal.SIGTERM)
            node.start()
    else:
        for node in successors:
            node.start()
    are_released = wait_until(lambda: len(cluster.get_status()["replaced_may_stop"]) == 3, 200, 1)
    require(are_released, "the predecessors may not stop after 200 s")
    for node in predecessors:
        node.stop(signal.SIGTERM)
    # The schedule must outlast the upgrade.
    cluster.authority.kill()
    cluster.authority.wait()
    cluster.horizon_epochs = 100
    cluster.start_authority()
    cluster.sleep_slots(24)

    print(f"upgrading in slot {cluster.get_slot():.0f}")
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
    for node in cluster.nodes[:4]:
        node.start(BINARY)
    if not is_rollback:
        time.sleep(30)
        for node in [] if IS_CONTROL else successors:
            upgrade_node(node)
    for node in cluster.nodes[4:]:
        node.start(BINARY)
    cluster.wait_until_ready(cluster.nodes)

    wait_until(lambda: not cluster.get_status()["incomplete_validators"], 45, 1)
    incomplete = cluster.get_status()["incomplete_validators"]
    print(f"incomplete_validators: {incomplete}")
    # The client of 5c6e8ca prints `false` while the ledger has listed a package and not yet certified it.
    cluster.binary = BINARY

    def list_verdicts():
        packages = cluster.run_client("list", "--core", 0, timeout_secs=20).fields["packages"]
        return [each["is_certified"] for each in packages if each["package_hash"] == package_hash]

    deadline = time.monotonic() + 10
    while (verdicts := list_verdicts()) == [None] and time.monotonic() < deadline:
        time.sleep(0.2)
    summary = f"incomplete_validators {incomplete}, is_certified {verdicts}"
    assert not incomplete and verdicts == [True], f"with all six up: {summary}"
