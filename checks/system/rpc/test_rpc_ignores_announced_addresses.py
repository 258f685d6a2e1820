"""A ready validator must serve RPC reads while its peers are at announced addresses.

All six validators move, one at a time, as "Move a validator" describes, before the schedule can
follow. In the control, one validator keeps its address.
"""

import base64
import time

from blackbox.wire import parse_hex
from support import BASE_PORT, IS_CONTROL, require


def test_rpc_ignores_announced_addresses(cluster):
    cluster.start(slot_ms=500)
    package_hash = cluster.publish_file("block", byte_count=7).fields["package_hash"]
    peers = cluster.run_client("network", "peers").fields["peers"]
    [peer_id] = [each.split("@")[0] for each in peers if each.endswith(f":{BASE_PORT}")]
    peer = f"{peer_id}@127.0.0.1:{BASE_PORT + 10}"
    for node in cluster.nodes[: 5 if IS_CONTROL else 6]:
        node.move_to_port(node.port + 10, f'bootstrap_peers = ["{peer}"]')
        node.address = f"127.0.0.1:{node.port}"
        cluster.write_desired_state()
        cluster.wait_until_ready([node])
        time.sleep(1)
    result = cluster.run_client("receipt", "--package", package_hash, "--bootstrap-peer", peer)
    require(result.status == 0, f"the CLI gets no receipt: {result.last_error}")
    print("CLI with --bootstrap-peer: receipt")

    failure_count = 0
    for index in (0, 2, 4, 0):
        state = cluster.nodes[index].call_rpc("syncState")["result"]
        response = cluster.nodes[index].call_rpc(
            "fetchWorkPackageSegments",
            base64.b64encode(parse_hex(package_hash)).decode(),
            [0],
            timeout_secs=150,
        )
        print(
            f"validator {index}: {state}, fetchWorkPackageSegments: {response.get('error', 'ok')}"
        )
        failure_count += "result" not in response
    assert failure_count == 0, f"{failure_count} of 4 RPC reads failed on ready validators"
