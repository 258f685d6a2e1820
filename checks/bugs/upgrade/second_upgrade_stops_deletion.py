"""Rolls a network back to 5c6e8ca for one retention period, and upgrades it again. No validator then
deletes expired data for that long. With --control the restarts keep the new release."""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import IS_CONTROL, require, run_script, wait_until
from releases import select_release, upgrade_node

MAX_GROWTH_RATIO = 1.35


def run_scenario(cluster):
    def measure_disk_use(slot_count):
        """Submits one package per slot, and returns the lowest disk use of any validator."""
        first_slot = int(cluster.get_slot()) + 1
        for slot in range(first_slot, first_slot + slot_count):
            cluster.sleep_until(slot + 0.1)
            result = cluster.submit_file(cluster.create_file(500_000))
            require(result.status == 0, result.last_error)
        return min(node.get_disk_bytes() for node in cluster.nodes)

    cluster.start(retention_slots=50)
    paths = [node.data_directory / "state/running-time" for node in cluster.nodes]
    require(wait_until(lambda: all(map(Path.exists, paths)), 90), "no running time was saved")
    if not IS_CONTROL:
        select_release("5c6e8ca")
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
        cluster.start_nodes([node])
    steady_bytes = measure_disk_use(70)
    for node in cluster.nodes:
        upgrade_node(node)
        cluster.wait_until_ready([node])
    # Deletion resumes one retention period after the first validator was upgraded.
    final_bytes = measure_disk_use(38)
    return final_bytes > MAX_GROWTH_RATIO * steady_bytes, (
        f"{steady_bytes / 1e6:.1f} MB before the second upgrade, {final_bytes / 1e6:.1f} MB after it"
    )


run_script(run_scenario)
