"""Follows the operator guide's rolling upgrade from `release`. The first upgraded validator never
becomes ready. In the control it upgrades from 5c6e8ca.
"""

import pytest

from support import IS_CONTROL, get_release_binary, require, send_http_request, wait_until
from support.releases import upgrade_node, wait_for_next_batch

READY_TIMEOUT_SECS = 60


@pytest.mark.parametrize("release", ["e1ce96c", "6912f48"])
def test_upgrade_from_older_release_never_ready(cluster, release):
    cluster.binary = get_release_binary("5c6e8ca" if IS_CONTROL else release)
    cluster.start()
    require(cluster.submit_file(cluster.create_file(10_000)).status == 0, "no receipt")
    # The earlier release has saved `state/settled-end` by then.
    cluster.sleep_until(75)
    for upgraded_count, node in enumerate(cluster.nodes):
        wait_for_next_batch(cluster)
        upgrade_node(node)
        if not wait_until(node.is_ready, READY_TIMEOUT_SECS):
            statuses = [send_http_request(each.port, "/ready")[0] for each in cluster.nodes]
            reason = send_http_request(node.port, "/ready")[1].decode().strip()
            raise AssertionError(
                f"with {upgraded_count + 1} upgraded, /ready is {statuses}: {reason}"
            )
    print("all 6 validators became ready in turn")
