"""Replaces three of six validators under 5c6e8ca, and stops each predecessor once it may stop. All
validators are upgraded at once, and the successors restart once more before the last two validators
are up. They then never assure the earlier package again. With --control they do not restart.

With --rollback, the network has instead been upgraded and rolled back before the takeovers."""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
sys.path.insert(0, str(Path(__file__).parents[1] / "upgrade"))
from harness import IS_CONTROL, require, run_script, wait_until
from releases import select_release, start_upgraded, upgrade_node

IS_ROLLBACK = "--rollback" in sys.argv


def run_scenario(cluster):
    select_release("5c6e8ca")
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=4)
    package_hash = cluster.submit_file(cluster.create_file(10_000)).fields["package_hash"]
    predecessors, successors = cluster.nodes[:3], [cluster.create_node() for _ in range(3)]
    cluster.sleep_until(30)
    cluster.nodes[:3] = successors
    cluster.write_desired_state()
    if IS_ROLLBACK and not IS_CONTROL:
        for node in successors:
            start_upgraded(node)
        for node in successors:
            checkpoint_path = node.data_directory / "state/checkpoint"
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
        start_upgraded(node)
    if not IS_ROLLBACK:
        time.sleep(30)
        for node in [] if IS_CONTROL else successors:
            upgrade_node(node)
    for node in cluster.nodes[4:]:
        start_upgraded(node)
    cluster.wait_until_ready(cluster.nodes)

    wait_until(lambda: not cluster.get_status()["incomplete_validators"], 45, 1)
    incomplete = cluster.get_status()["incomplete_validators"]
    print(f"incomplete_validators: {incomplete}")
    listing = cluster.run_client("list", "--core", 0, timeout_secs=20)
    packages = listing.fields["packages"] if listing.status == 0 else []
    results = [each["is_certified"] for each in packages if each["package_hash"] == package_hash]
    summary = f"incomplete_validators {incomplete}, is_certified {results} {listing.last_error}"
    return incomplete or results != [True], f"with all six up: {summary}"


run_script(run_scenario)
