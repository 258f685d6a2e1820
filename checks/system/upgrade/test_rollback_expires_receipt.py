"""Rolls a network back to 7ca1b54f until that release has deleted a package with a receipt, and
upgrades it again with its old `ledger/`. A follower must not pass that package's slot as empty, and
the ledger must close new slots. In the control `ledger/` is deleted.
"""

import signal

from support import IS_CONTROL, get_release_binary, require, require_within, wait_until
from support.disks import remove_ledger
from support.releases import upgrade_node
from support.shard_probe import list_unserved

RETENTION_SLOTS = 60


def test_rollback_expires_receipt(cluster):
    cluster.start(rotation_slots=5, retention_slots=RETENTION_SLOTS)
    require_within(lambda: cluster.nodes[0].get_metric("ledger_height"), 30, "a block is final")
    new_binary, cluster.binary = cluster.binary, get_release_binary("7ca1b54f")
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
        cluster.start_nodes([node])
    cluster.sleep_slots(20)
    path = cluster.create_file(1_000)
    anchor_slot = cluster.submit_file(path).fields["anchor_slot"]
    report = cluster.read_report(path)
    cluster.sleep_until(anchor_slot + RETENTION_SLOTS + 25)
    require(all(list_unserved(cluster, node, [report]) for node in cluster.nodes), "not deleted")

    for node in cluster.nodes if IS_CONTROL else []:
        remove_ledger(node)
    for node in cluster.nodes:
        upgrade_node(node)
        cluster.wait_until_ready([node])
    cluster.binary = new_binary
    assert wait_until(lambda: cluster.nodes[0].get_metric("ledger_open_slots") < 30, 30)
    later_hash = cluster.submit_file(cluster.create_file(1_000)).fields["package_hash"]

    result = cluster.run_client("follow", "--core", 0, "--from-slot", anchor_slot, timeout_secs=10)
    assert "retention starts at" in result.stderr, f"the follower skips the package: {result}"
    result = cluster.run_client("follow", "--core", 0, "--from-slot", 0, timeout_secs=10)
    assert later_hash in result.stdout, result.last_error
