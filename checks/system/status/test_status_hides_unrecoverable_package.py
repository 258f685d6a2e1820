"""`status` shows no fault although a certified package has fewer holders than a read needs.

Four of six disks go back to backups that lack one package. Their old disks could still supply it, and
the runbook's row for `fewest_holders` would say so. In the control, all backups have the package.
"""

import signal

from support import IS_CONTROL, operator_steps, require
from support.load import certify_files, find_read_error, run_load


def test_status_hides_unrecoverable_package(cluster):
    cluster.start(slot_ms=500)
    restored_nodes = cluster.nodes[:4]
    with run_load(cluster):
        cluster.sleep_until(36)
        if IS_CONTROL:
            [file] = certify_files(cluster, 1)
    cluster.sleep_slots(8)
    backup_paths = [operator_steps.copy_backup(node) for node in restored_nodes]
    if not IS_CONTROL:
        [file] = certify_files(cluster, 1)
    cluster.sleep_slots(8)

    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
    for node, path in zip(restored_nodes, backup_paths, strict=True):
        operator_steps.restore_backup(node, path)
    cluster.start_nodes(cluster.nodes[4:])
    cluster.wait_until_ready(cluster.nodes)
    with run_load(cluster):
        cluster.sleep_until(110)
    read_error = find_read_error(cluster, file, timeout_secs=10)
    require(IS_CONTROL or read_error, "the package is still readable")

    faults = operator_steps.list_faults(cluster)
    counts = [cluster.get_status()["fewest_holders"] for _ in range(5)]
    metrics = cluster.nodes[0].get_metrics("fewest_holders", "unrecoverable_shards")
    assert not read_error or faults or max(counts) < 3, (
        f"a certified package is unreadable ({read_error}), but status shows no fault, and "
        f"fewest_holders is {counts} in 5 runs; validator 0 has {metrics}"
    )
