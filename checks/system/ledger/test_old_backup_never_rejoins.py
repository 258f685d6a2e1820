"""A validator on a backup from before three replacements never learns the present schedule.

Three of six validators are replaced as the operator guide says, so three of `network.json` are still
current and running. One of those then follows "A lost disk" with a backup. The control uses an empty
directory instead.
"""

from support import IS_CONTROL, backups, operator_steps, wait_until
from support.load import certify_files


def test_old_backup_never_rejoins(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    certify_files(cluster, 2)
    node = cluster.nodes[0]
    backup_path = backups.copy_backup(node)
    backups.replace_and_stop(cluster, [3, 4, 5])

    backups.restore_backup(node, None if IS_CONTROL else backup_path)

    assert wait_until(node.is_ready, 60), (
        f"60 s after the restore, /ready gives {node.send_http_request('/ready')}, the metrics are "
        f"{node.get_metrics('ledger_height', 'schedule_remaining_seconds')}, and status shows "
        f"{operator_steps.list_faults(cluster)}"
    )
