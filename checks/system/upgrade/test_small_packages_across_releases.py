"""Upgrades the guarantors of a group from 0.3.0 one at a time. That release lacks the direct path."""

from support import BINARY, get_release_binary
from support.releases import upgrade_node


def test_clients_of_both_releases_get_receipts_from_each_mixed_group(cluster):
    release_binary = get_release_binary("7ca1b54f")
    cluster.binary = release_binary
    # One rotation spans the run.
    cluster.start(rotation_slots=300, epoch_slots=300)
    for upgraded_count, node in enumerate([None, *cluster.get_guarantors(0, 0)]):
        if node:
            upgrade_node(node)
            cluster.wait_until_ready([node])
        cluster.sleep_slots(4)
        for client_binary in [BINARY, release_binary]:
            cluster.binary = client_binary
            result = cluster.submit_file(cluster.create_file(20_000), "--timeout-secs", "8")
            assert result.status == 0, f"{upgraded_count=}, {client_binary}: {result.last_error}"
