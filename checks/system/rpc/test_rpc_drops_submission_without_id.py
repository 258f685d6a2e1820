"""JSON-RPC answers a `submitWorkPackage` notification with success, and submits nothing.

In the control, the call has an `id`.
"""

import json
from base64 import b64encode

import coreguard

from support import IS_CONTROL, builders, send_http_request, wait_until


def test_rpc_drops_submission_without_id(cluster):
    cluster.start()
    network, node = coreguard.Network.load(cluster.network_path), cluster.nodes[0]
    package = coreguard.build_package(network, builders.load_builder_key(cluster), 0, b"1")
    extrinsics = [b64encode(extrinsic).decode() for extrinsic in package.split_extrinsics()]
    params = [0, b64encode(package.encoding).decode(), extrinsics]
    call = {"jsonrpc": "2.0", "method": "submitWorkPackage", "params": params}
    call |= {"id": 1} if IS_CONTROL else {}
    headers = {"Content-Type": "application/json"}
    status, body = send_http_request(node.port, "/", json.dumps(call), 20, headers)
    is_refused = status >= 400 or b'"error"' in body

    def get_receipt():
        return node.call_rpc("coreguard_receipt", f"0x{package.hash.hex()}").get("result")

    assert is_refused or wait_until(get_receipt, 15, 1), f"HTTP {status} {body}, but no package"
