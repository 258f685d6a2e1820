"""One guarantor that returns an expired parent's guarantee, but no data, stalls an audit."""

import asyncio
from pathlib import Path

import coreguard

from support import IS_CONTROL, require
from support.liar import add_delays, run_liar

RETENTION_SLOTS = 100
TIMEOUT_SECS = 50


def test_expired_parent_stalls_audit(cluster):
    cluster.start(
        slot_ms=500, rotation_slots=5, retention_slots=RETENTION_SLOTS, prepare_nodes=add_delays
    )
    for index in range(20):
        path = cluster.create_file(1000)
        fields = cluster.submit_file(path, core=index % 2).fields
        if 5 in fields["signers"]:
            break
    require(5 in fields["signers"], "validator 5 signed no package")
    expiry_slot = fields["retention_end_slot"]
    cluster.sleep_until(expiry_slot - 15)
    arguments = ["--import-package", f"{fields['package_hash']}:0"]
    child_hash = cluster.submit_file(cluster.create_file(1000), *arguments).fields["package_hash"]
    network = coreguard.Network.load(cluster.network_path)
    parent = coreguard.verify_receipt(network, Path(f"{path}.receipt").read_bytes()).guarantee
    cluster.sleep_until(expiry_slot + 20)

    async def answer_lookup(liar, stream, request):
        if request == b"\1" + parent.report.package_hash:
            return [b"\0\1" + parent.encode()]
        return await liar.forward_request(205, request)

    async def withhold_package(liar, stream, request):
        await asyncio.sleep(0 if IS_CONTROL else 200)
        raise EOFError

    with run_liar(cluster, cluster.nodes[5], {205: answer_lookup, 247: withhold_package}) as liar:
        start_slot = cluster.get_slot()
        result = cluster.run_client("audit", "--package", child_hash, timeout_secs=TIMEOUT_SECS)
        require(liar.request_counts[205], "the client did not ask the mock")
    duration_secs = (cluster.get_slot() - start_slot) * cluster.slot_ms / 1000
    assert result.status == 0, f"audit exits with {result.status} after {duration_secs:.0f} s"
