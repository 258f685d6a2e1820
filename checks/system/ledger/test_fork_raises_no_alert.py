"""A fork undoes final blocks, and no validator logs it or sets `ledger_conflict_height`.

Five of six validators go back to backups while the sixth is stopped, which the operator guide names
as a cause of a fork. They certify a package, and then move to the sixth's longer branch. In the
control they keep their directories, so the final order never changes.
"""

import signal

from support import IS_CONTROL, require, require_within, wait_until
from support.backups import collect_followed, copy_backup, restore_backup
from support.load import certify_file


def test_fork_raises_no_alert(cluster):
    cluster.start()
    *restored_nodes, kept_node = cluster.nodes
    require_within(lambda: kept_node.get_metric("ledger_height") > 2, 30, "there are blocks")
    backups = [copy_backup(node) for node in restored_nodes]
    # The longer branch leads by more than the 32 blocks that a validator keeps.
    cluster.sleep_slots(50)
    first_hash = certify_file(cluster).fields["package_hash"]
    cluster.sleep_slots(5)

    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
    for node, backup in zip(restored_nodes, backups, strict=True):
        node.start() if IS_CONTROL else restore_backup(node, backup)
    cluster.wait_until_ready(restored_nodes)
    second_hash = certify_file(cluster).fields["package_hash"]
    earlier_order, _ = collect_followed(cluster, 0, {second_hash}, "--final")
    require(second_hash in earlier_order, "the second package is not final")

    cluster.start_nodes([kept_node])
    cluster.sleep_slots(10)
    later_order, _ = collect_followed(cluster, 0, {first_hash, second_hash}, "--final")
    has_forked = later_order[: len(earlier_order)] != earlier_order
    require(has_forked != IS_CONTROL, f"the order was {earlier_order}, and is {later_order}")

    def is_reported():
        return any(
            node.get_metric("ledger_conflict_height") or "conflicts with" in node.read_log()
            for node in cluster.nodes
        )

    assert wait_until(is_reported, 15, 1) == has_forked, (
        f"the final order has changed from {earlier_order} to {later_order}, "
        "but no validator reports a conflict"
    )
