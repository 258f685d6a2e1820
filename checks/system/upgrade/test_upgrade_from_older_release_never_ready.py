"""Upgrades from `release` by restarting all validators at once, as the changelog says. Each must
become ready and whole on its old directory. In the control it upgrades from 5c6e8ca.
"""

import pytest

from support import BINARY, IS_CONTROL, get_release_binary, wait_until
from support.cluster import Node
from support.shard_probe import list_unserved
from support.split_records import stop_nodes

READY_TIMEOUT_SECS = 60


@pytest.mark.parametrize("release", ["e1ce96c", "6912f48"])
def test_upgrade_from_older_release_never_ready(cluster, release):
    cluster.binary = get_release_binary("5c6e8ca" if IS_CONTROL else release)
    cluster.start()
    path = cluster.create_file(10_000)
    cluster.submit_file(path).require_success()
    # The earlier release has saved `state/settled-end` by then.
    cluster.sleep_until(75)
    stop_nodes(cluster.nodes)
    cluster.binary = BINARY
    for node in cluster.nodes:
        node.start()
    is_whole = wait_until(lambda: all(map(Node.is_whole, cluster.nodes)), READY_TIMEOUT_SECS)
    assert is_whole, [node.send_http_request("/ready") for node in cluster.nodes]
    report = cluster.read_report(path)
    assert not any(list_unserved(cluster, node, [report]) for node in cluster.nodes)
    is_equal, result = cluster.fetch_file(path.name)
    assert is_equal, result.last_error
    cluster.submit_file(cluster.create_file(10_000)).require_success()
