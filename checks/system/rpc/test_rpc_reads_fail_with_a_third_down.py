"""JSON-RPC serves no data of a package with a receipt while a third of the validators are down.

They crash just after the receipt. In the control, they crash once the ledger has certified it.
"""

from base64 import b64decode, b64encode

import pytest

from support import IS_CONTROL, require


@pytest.mark.ci
def test_rpc_reads_fail_with_a_third_down(cluster):
    def encode_hash(name):
        return b64encode(bytes.fromhex(fields[name][2:])).decode()

    cluster.start(slot_ms=2000)
    fields = cluster.publish_file("file").fields
    if IS_CONTROL:
        proof = ["proof", "--receipt", "file.receipt", "--output", "file.proof"]
        cluster.run_client(*proof).require_success()
        cluster.sleep_slots(2)
    for node in cluster.nodes[4:]:
        node.process.kill()
    cluster.sleep_slots(5)
    is_equal, result = cluster.fetch_file("file", "--package", fields["package_hash"])
    require(is_equal, f"fetch has failed: {result.last_error}")
    calls = {
        "fetchWorkPackageSegments": [encode_hash("package_hash"), [0]],
        "fetchSegments": [encode_hash("segments_root"), [0]],
        "fetchWorkPackageBundle": [encode_hash("package_hash")],
        "workReport": [encode_hash("report_hash")],
    }
    replies = {
        method: node.call_rpc(method, *params, timeout_secs=40)
        for node, (method, params) in zip(cluster.nodes, calls.items(), strict=False)
    }
    errors = {method: reply["error"] for method, reply in replies.items() if "error" in reply}
    assert not errors, f"`fetch` returns the file, but JSON-RPC gives {errors}"
    segment = b64decode(replies["fetchSegments"]["result"][0])
    assert (cluster.directory / "file").read_bytes().startswith(segment)
