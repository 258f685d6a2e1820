"""Validators that get empty disks shortly before a package expires."""

import shutil
import signal

from . import require, wait_until

FILE_BYTES = 3_000_000
# A section may outlive its oldest entry by an eighth of retention.
MAX_DELAY_SLOTS = 45


def measure_sections(node):
    try:
        return sum(path.stat().st_blocks * 512 for path in node.data_directory.glob("sections/*"))
    except FileNotFoundError:
        return measure_sections(node)


def check_deletion_after_refills(cluster, refill_count):
    expiry_slot = cluster.submit_file(cluster.create_file(FILE_BYTES)).fields["retention_end_slot"]
    cluster.sleep_until(expiry_slot - 75)
    for node in cluster.nodes[:refill_count]:
        node.stop(signal.SIGTERM)
        shutil.rmtree(node.data_directory)
        cluster.start_nodes([node])
        is_whole = wait_until(lambda: not cluster.get_status()["incomplete_validators"], 20)
        require(is_whole, f"validator {node.number} is not whole")
    require(cluster.get_slot() < expiry_slot - 5, "the refills ended too late")

    cluster.sleep_until(expiry_slot + MAX_DELAY_SLOTS)
    sizes = [measure_sections(node) for node in cluster.nodes]
    wait_until(lambda: max(map(measure_sections, cluster.nodes)) < FILE_BYTES / 6, 40)
    assert max(sizes) < FILE_BYTES / 6, (
        f"section bytes {MAX_DELAY_SLOTS} slots after the only package expired: {sizes}; "
        f"the wait for its deletion ended {cluster.get_slot() - expiry_slot:.0f} slots after expiry"
    )
