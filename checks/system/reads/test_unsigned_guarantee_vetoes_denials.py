"""One validator that answers lookups with an unsigned guarantee of an old epoch fails them all."""

from pathlib import Path

import coreguard_7ca1b54f as old_client

from support import BASE_PORT, IS_CONTROL, require, send_http_request
from support.liar import add_delays, build_invented_page, run_liar

# Its record is neither the first nor one of the retention window, so clients skip it.
OLD_SLOT = 55
RETENTION_SLOTS = 60
GATEWAY_PORT = BASE_PORT + 50


def test_unsigned_guarantee_vetoes_denials(cluster):
    cluster.start(
        slot_ms=500,
        epoch_slots=10,
        rotation_slots=5,
        retention_slots=RETENTION_SLOTS,
        horizon_epochs=4,
        prepare_nodes=add_delays,
    )
    cluster.start_gateway(GATEWAY_PORT, "--key", "builder-0.key", "--core", 1)
    status, commitment = send_http_request(GATEWAY_PORT, "/put", b"expired input", 30)
    require(status == 200, f"the put failed with {status}")
    cluster.sleep_until(OLD_SLOT + 25)
    path = cluster.create_file(1000)
    parent = cluster.submit_file(path).fields
    expiry_slot = cluster.get_slot() + 8 + RETENTION_SLOTS
    cluster.sleep_until(expiry_slot - 20)
    arguments = ["--import-package", f"{parent['package_hash']}:0"]
    child_hash = cluster.submit_file(cluster.create_file(1000), *arguments).fields["package_hash"]
    network = old_client.Network.load(cluster.network_path)
    contents = Path(f"{path}.receipt").read_bytes()
    report = old_client.verify_receipt(network, contents, allow_unconfirmed=True).report
    # The anchor slot follows the network ID, and the signatures are zeros.
    forgery = old_client.Guarantee(report, OLD_SLOT, ((0, bytes(64)), (1, bytes(64)))).encode()
    anchors = [network.id + slot.to_bytes(4, "little") for slot in (report.anchor_slot, OLD_SLOT)]
    forgery = forgery.replace(*anchors)
    cluster.sleep_until(expiry_slot + 10)

    async def answer_lookup(liar, stream, request):
        return [b"\0\1" + forgery] * (len(request) // 33)

    async def answer_listing(liar, stream, request):
        return [build_invented_page(request, int(cluster.get_slot()), 1)]

    async def withhold_records(liar, stream, request):
        return await liar.forward_request(233, request) if IS_CONTROL else [b""]

    handlers = {205: answer_lookup, 208: answer_listing, 233: withhold_records}
    with run_liar(cluster, cluster.nodes[5], handlers) as liar:
        cluster.start_gateway(GATEWAY_PORT + 1)
        listing = cluster.run_client("list", "--core", 0, timeout_secs=20)
        audit = cluster.run_client("audit", "--package", child_hash, timeout_secs=20)
        unknown = cluster.run_client("audit", "--package", "0x" + "1" * 64, timeout_secs=20)
        status, body = send_http_request(GATEWAY_PORT + 1, f"/get/0x{commitment.hex()}", None, 20)
        require(liar.request_counts[205], "no client asked the mock")
    print(f"list: {listing.last_error}\naudit: {audit.last_error}")
    print(f"unknown hash: {unknown.last_error}\ngateway: {body.decode()}")
    assert (listing.status, audit.status, status) == (0, 0, 404), (
        f"list exits with {listing.status}, an audit of an expired parent's importer with {audit.status}, and the gateway answers {status} for an expired input"
    )
