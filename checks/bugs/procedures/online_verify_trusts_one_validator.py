"""`verify --online` accepts a retired key's forgery if the only validator that answers has an empty
data directory. With --control that validator keeps its directory."""

import shutil
import sys
from dataclasses import replace
from pathlib import Path

import coreguard
from coreguard.codec import encode_int
from coreguard.package import verify_package
from coreguard.refine import compute_report
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import IS_CONTROL, require, run_script, send_http_request, wait_until
from retired_key import rotate_authority_key, sign_record


def forge_receipt(network, authority_key, slot, data):
    parameters, roster = network.parameters, network.records[0].roster
    keys = [Ed25519PrivateKey.generate() for _ in roster.validators]
    validators = tuple(
        replace(validator, ed25519=key.public_key().public_bytes_raw())
        for validator, key in zip(roster.validators, keys, strict=True)
    )
    epoch = parameters.get_epoch(slot)
    record = sign_record(network, authority_key, epoch, replace(roster, validators=validators))
    package = coreguard.build_package(network, keys[0], 0, data, anchor_slot=slot)
    report = compute_report(parameters, package, verify_package(network, package), [], {})
    indices = sorted(replace(network, records=(*network.records, record)).get_guarantors(0, slot))
    signatures = tuple((i, keys[i].sign(b"jam_guarantee" + report.hash)) for i in indices)
    prefix = b"coreguard_assurance" + network.id + report.hash
    assurances = tuple(
        (index, key.sign(prefix + encode_int(parameters.get_shard_index(0, index), 2)))
        for index, key in enumerate(keys)
    )
    guarantee = coreguard.Guarantee(report, slot, signatures)
    return coreguard.Receipt(guarantee, coreguard.Certificate(epoch, assurances), (record,))


def run_scenario(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    retired_key = rotate_authority_key(cluster)
    cluster.sleep_slots(50)
    network, path = coreguard.Network.load(cluster.network_path), cluster.create_file(1000)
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
    return is_valid, f"with validator 0 alone, is_valid is {is_valid} {result.last_error}"


run_script(run_scenario)
