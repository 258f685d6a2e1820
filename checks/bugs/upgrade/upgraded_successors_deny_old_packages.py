"""Replaces two of six validators under 6912f48, and upgrades those two first. With all validators up,
an earlier package gets no receipt and is listed as uncertified. --control upgrades two others."""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import IS_CONTROL, require, run_script, wait_until
from releases import select_release, upgrade_node


def run_scenario(cluster):
    select_release("6912f48")
    cluster.start(epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    package_hash = cluster.submit_file(cluster.create_file(10_000)).fields["package_hash"]
    predecessors = [cluster.replace_validator(index) for index in (0, 1)]
    is_released = wait_until(lambda: len(cluster.get_status()["replaced_may_stop"]) == 2, 180, 1)
    require(is_released, "the predecessors may not stop after 180 s")
    for predecessor in predecessors:
        predecessor.stop(signal.SIGTERM)
    for node in cluster.nodes[2:4] if IS_CONTROL else cluster.nodes[:2]:
        upgrade_node(node)
        cluster.sleep_slots(20)
    [package] = cluster.run_client("list", "--core", 0).fields["packages"]
    receipt = cluster.run_client("receipt", "--package", package_hash, "--output", "new.receipt")
    is_followed = package_hash in cluster.run_client("follow", "--core", 0, timeout_secs=15).stdout
    return not (package["is_certified"] and receipt.status == 0 and is_followed), (
        f"is_certified={package['is_certified']}, {is_followed=}, "
        f"receipt exited with {receipt.status} {receipt.last_error}"
    )


run_script(run_scenario)
