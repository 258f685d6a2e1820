"""In a network's first retention period, four of six validators get empty disks, one at a time,
each after the previous one is whole. They then delete nothing for a further retention period. In
the control the network is older than one retention period when the same steps start.
"""

import shutil
import signal

from support import IS_CONTROL, require, wait_until

RETENTION_SLOTS = 150
FILE_BYTES = 3_000_000
# A section may outlive its oldest entry by an eighth of retention.
MAX_DELAY_SLOTS = 45


def measure_sections(node):
    try:
        return sum(path.stat().st_blocks * 512 for path in node.data_directory.glob("sections/*"))
    except FileNotFoundError:
        return measure_sections(node)


def test_early_refills_stop_deletion(cluster):
    cluster.start(slot_ms=300, retention_slots=RETENTION_SLOTS)
    if IS_CONTROL:
        cluster.sleep_slots(RETENTION_SLOTS + 25)
    expiry_slot = cluster.submit_file(cluster.create_file(FILE_BYTES)).fields["retention_end_slot"]
    cluster.sleep_until(expiry_slot - 75)
    for node in cluster.nodes[:4]:
        node.stop(signal.SIGTERM)
        shutil.rmtree(node.data_directory)
        cluster.start_nodes([node])
        is_whole = wait_until(lambda: not cluster.get_status()["incomplete_validators"], 20)
        require(is_whole, f"validator {node.number} is not whole")
    require(cluster.get_slot() < expiry_slot - 5, "the refills ended too late")

    cluster.sleep_until(expiry_slot + MAX_DELAY_SLOTS)
    sizes = [measure_sections(node) for node in cluster.nodes]
    wait_until(lambda: max(map(measure_sections, cluster.nodes)) < FILE_BYTES / 3, 40)
    assert max(sizes) < FILE_BYTES / 3, (
        f"section bytes {MAX_DELAY_SLOTS} slots after the only package expired: {sizes}; the wait for its deletion ended {cluster.get_slot() - expiry_slot:.0f} slots after expiry"
    )
