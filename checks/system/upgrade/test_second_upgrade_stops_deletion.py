"""Rolls a network back to 7ca1b54f for one retention period, and upgrades it again by the guide.
Deletion must continue. In the control the restarts keep the new release.
"""

import signal

from support import IS_CONTROL, get_release_binary, require
from support.disks import remove_ledger
from support.releases import upgrade_node

MAX_GROWTH_RATIO = 1.35


def test_second_upgrade_stops_deletion(cluster):
    def measure_disk_use(slot_count):
        """Submits one package per slot, and returns the lowest disk use of any validator."""
        first_slot = int(cluster.get_slot()) + 1
        for slot in range(first_slot, first_slot + slot_count):
            cluster.sleep_until(slot + 0.1)
            result = cluster.submit_file(cluster.create_file(500_000))
            require(result.status == 0, result.last_error)
        return min(node.get_disk_bytes() for node in cluster.nodes)

    cluster.start(retention_slots=50)
    if not IS_CONTROL:
        cluster.binary = get_release_binary("7ca1b54f")
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
        cluster.start_nodes([node])
    steady_bytes = measure_disk_use(70)
    for node in [] if IS_CONTROL else cluster.nodes:
        remove_ledger(node)
    for node in cluster.nodes:
        upgrade_node(node)
        cluster.wait_until_ready([node])
    final_bytes = measure_disk_use(38)
    assert final_bytes <= MAX_GROWTH_RATIO * steady_bytes, (
        f"{steady_bytes / 1e6:.1f} MB before the second upgrade, {final_bytes / 1e6:.1f} MB after it"
    )
