"""Under steady load, validator 0 starts on a backup that is one retention period old. It keeps the
backup's expired sections, and uses far more disk than its peers. In the control the backup is
new.
"""

import shutil
import signal

from support import IS_CONTROL, require

RETENTION_SLOTS = 120
# The operator guide allows an eighth above the retained bytes, which the peers already use.
MAX_RATIO = 1.25


def submit_until(cluster, end_slot):
    while (slot := cluster.get_slot()) < end_slot:
        path = cluster.create_file(200_000)
        require(cluster.submit_file(path).fields, "no receipt")
        path.unlink()
        cluster.sleep_until(slot + 2)


def test_old_backup_doubles_disk_use(cluster):
    cluster.start(slot_ms=400, retention_slots=RETENTION_SLOTS)
    node, peer = cluster.nodes[:2]
    backup = node.directory / "backup"
    submit_until(cluster, RETENTION_SLOTS + 30)
    node.stop(signal.SIGTERM)
    shutil.copytree(node.data_directory, backup)
    cluster.start_nodes([node])
    submit_until(cluster, 2 * RETENTION_SLOTS + 45)

    node.stop(signal.SIGTERM)
    if not IS_CONTROL:
        shutil.rmtree(node.data_directory)
        backup.rename(node.data_directory)
    cluster.start_nodes([node])
    ratios = []
    for _ in range(8):
        submit_until(cluster, cluster.get_slot() + RETENTION_SLOTS / 4)
        ratios.append(round(node.get_disk_bytes() / peer.get_disk_bytes(), 2))
    summary = f"disk use relative to a peer, after each quarter of retention: {ratios}"
    assert max(ratios) <= MAX_RATIO, summary
