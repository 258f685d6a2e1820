"""JSON-RPC's `submitAndWait` returns a valid receipt whose exports are not the submitted data.

Two guarantors have certified a false report of the package. In the control, the report is correct.
"""

import asyncio
from base64 import b64decode, b64encode

import coreguard
import coreguard_7ca1b54f as old_client
import pytest

from support import IS_CONTROL, builders, require
from support.mocks import certify_reports

DATA = b"pay Alice"


async def fetch_exported_file(cluster, contents):
    async with builders.create_client(cluster) as client:
        return await client.fetch_file((await client.verify_receipt(contents)).guarantee)


@pytest.mark.ci
def test_rpc_returns_receipt_of_false_report(cluster):
    cluster.start(validator_count=9, slot_ms=1000)
    certify_reports(cluster, DATA, [DATA if IS_CONTROL else b"pay Carol"])
    contents = (cluster.directory / "first.receipt").read_bytes()
    report = coreguard.verify_receipt(coreguard.Network.load(cluster.network_path), contents).report
    network, key = cluster.load_network(), builders.load_builder_key(cluster)
    package = old_client.build_package(network, key, 0, DATA, anchor_slot=report.anchor_slot)
    require(package.hash == report.package_hash, "the guarantors have signed another package")
    cluster.sleep_until(report.anchor_slot + 14)
    params = [0, b64encode(package.encoding).decode(), [b64encode(DATA).decode()]]
    reply = cluster.nodes[0].call_rpc("coreguard_submitAndWait", *params, timeout_secs=100)
    require("result" in reply or not IS_CONTROL, f"no receipt: {reply}")
    if "result" in reply:
        data = asyncio.run(fetch_exported_file(cluster, b64decode(reply["result"]["receipt"])))
        assert data == DATA, f"the receipt of {DATA} verifies, and its file is {data}"
