"""Follows the operator guide's rolling upgrade on a network with a full retention window of
history. Each validator restarts without `ledger/` and `state/custody-cursor`, as after 0.2.0. The
gateway's `/ready` fails. In the control those files stay.
"""

import signal

from support import BASE_PORT, IS_CONTROL, require, send_http_request, wait_until
from support.disks import remove_ledger

GATEWAY_PORT = BASE_PORT + 50


def test_upgrade_leaves_no_synced_quorum(cluster):
    def is_empty(*names):
        result = cluster.run_client("status", "--samples", 0)
        return result.status == 0 and not any(result.fields[f"{name}_validators"] for name in names)

    cluster.start(age_secs=403_000, horizon_epochs=720)
    require(wait_until(lambda: is_empty("incomplete", "syncing"), 200), "validators are incomplete")
    cluster.start_gateway(GATEWAY_PORT)
    failures = []
    for node in cluster.nodes:
        require(wait_until(lambda: is_empty("unreachable", "syncing"), 30), "validators are down")
        node.stop(signal.SIGTERM)
        if not IS_CONTROL:
            remove_ledger(node)
            (node.data_directory / "state/custody-cursor").unlink()
        cluster.start_nodes([node])
        cluster.sleep_slots(1)
        status, body = send_http_request(GATEWAY_PORT, "/ready")
        if status != 200:
            failures.append(f"after validator {node.number}: {status} {body.decode().strip()}")
    assert not failures, f"failures of the gateway's /ready: {failures}"
