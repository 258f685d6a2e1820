"""`verify --online` accepts a retired key's forgery if the only validator that answers has an empty
data directory. In the control that validator keeps its directory.
"""

import shutil
from dataclasses import replace

import coreguard_7ca1b54f as old_client
from coreguard_7ca1b54f.package import verify_package
from coreguard_7ca1b54f.refine import compute_report
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from blackbox.wire import encode_int
from support import IS_CONTROL, require, send_http_request, wait_until
from support.retired_key import rotate_authority_key, sign_record


def forge_receipt(network, authority_key, slot, data):
    parameters, roster = network.parameters, network.records[0].roster
    keys = [Ed25519PrivateKey.generate() for _ in roster.validators]
    validators = tuple(
        replace(validator, ed25519=key.public_key().public_bytes_raw())
        for validator, key in zip(roster.validators, keys, strict=True)
    )
    epoch = parameters.get_epoch(slot)
    record = sign_record(network, authority_key, epoch, replace(roster, validators=validators))
    package = old_client.build_package(network, keys[0], 0, data, anchor_slot=slot)
    report = compute_report(parameters, package, verify_package(network, package), [], {})
    indices = sorted(replace(network, records=(*network.records, record)).get_guarantors(0, slot))
    signatures = tuple((i, keys[i].sign(b"jam_guarantee" + report.hash)) for i in indices)
    prefix = b"coreguard_assurance" + network.id + report.hash
    assurances = tuple(
        (index, key.sign(prefix + encode_int(parameters.get_shard_index(0, index), 2)))
        for index, key in enumerate(keys)
    )
    guarantee = old_client.Guarantee(report, slot, signatures)
    return old_client.Receipt(guarantee, old_client.Certificate(epoch, assurances), (record,))


def test_online_verify_trusts_one_validator(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    retired_key = rotate_authority_key(cluster)
    cluster.sleep_slots(50)
    network, path = cluster.load_network(), cluster.create_file(1000)
    receipt = forge_receipt(network, retired_key, int(cluster.get_slot()), path.read_bytes())
    (cluster.directory / "forged.receipt").write_bytes(receipt.encode())
    arguments = ["verify", "forged.receipt", "--file", path, "--online"]
    result = cluster.run_client(*arguments)
    print(f"with all validators up: exit {result.status} {result.last_error}")
    require(result.status == 1, "the forgery was not rejected")

    for node in cluster.nodes:
        node.stop()
    node = cluster.nodes[0]
    if not IS_CONTROL:
        shutil.rmtree(node.data_directory)
    node.start()
    is_up = wait_until(lambda: send_http_request(node.port, "/health")[0] == 200, 30)
    require(is_up, "validator 0 did not start")
    result = cluster.run_client(*arguments)
    is_valid = result.status == 0 and result.fields["is_valid"]
    assert not is_valid, f"with validator 0 alone, is_valid is {is_valid} {result.last_error}"
