"""Follows the operator guide's rolling upgrade from 6912f48, or from e1ce96c with --first-release.
The first upgraded validator never becomes ready. With --control it upgrades from 5c6e8ca."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import IS_CONTROL, require, run_script, send_http_request, wait_until
from releases import select_release, upgrade_node, wait_for_next_batch

OLD_RELEASE = "e1ce96c" if "--first-release" in sys.argv else "6912f48"
READY_TIMEOUT_SECS = 60


def run_scenario(cluster):
    select_release("5c6e8ca" if IS_CONTROL else OLD_RELEASE)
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
            return True, f"with {upgraded_count + 1} upgraded, /ready is {statuses}: {reason}"
    return False, "all 6 validators became ready in turn"


run_script(run_scenario)
