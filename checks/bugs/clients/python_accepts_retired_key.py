"""After `fetch_schedule`, Python accepts a retired key's receipt that `verify --online` rejects."""

import asyncio
import os
import sys
from dataclasses import replace
from pathlib import Path

import coreguard
from coreguard.codec import encode_int
from coreguard.crypto import compute_hash
from coreguard.network import Record
from coreguard.package import verify_package
from coreguard.refine import compute_report
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import IS_CONTROL, require, run_script, wait_until

HORIZON_EPOCHS = 24


def forge_receipt(network, authority_key, epoch):
    """Returns a receipt that invented validators of `epoch` sign."""
    parameters, roster = network.parameters, network.records[0].roster
    keys = [Ed25519PrivateKey.generate() for _ in roster.validators]
    validators = tuple(
        replace(validator, ed25519=key.public_key().public_bytes_raw())
        for validator, key in zip(roster.validators, keys, strict=True)
    )
    record = Record(epoch, 2, os.urandom(32), None, replace(roster, validators=validators))
    message = b"coreguard_schedule" + network.id + compute_hash(record.encode())
    record = replace(record, signature=authority_key.sign(message))
    slot = epoch * parameters.epoch_slots
    package = coreguard.build_package(network, keys[0], 0, b"never submitted", anchor_slot=slot)
    report = compute_report(parameters, package, verify_package(network, package), [], {})
    indices = sorted(network.insert_records([record]).get_guarantors(0, slot))
    signatures = tuple((i, keys[i].sign(b"jam_guarantee" + report.hash)) for i in indices)
    prefix = b"coreguard_assurance" + network.id + report.hash
    assurances = tuple(
        (index, key.sign(prefix + encode_int(parameters.get_shard_index(0, index), 2)))
        for index, key in enumerate(keys)
    )
    guarantee = coreguard.Guarantee(report, slot, signatures)
    return coreguard.Receipt(guarantee, coreguard.Certificate(epoch, assurances), (record,))


async def fetch_network(network):
    async with coreguard.Client(network) as client:
        await client.fetch_schedule()
        return client.network


def run_scenario(cluster):
    epoch_slots = 5 if IS_CONTROL else 600
    cluster.start(
        slot_ms=300, epoch_slots=epoch_slots, rotation_slots=5, horizon_epochs=HORIZON_EPOCHS
    )
    keys = cluster.generate_key("authority-2.key", "--next-authority")
    cluster.write_desired_state(
        f'next_authority = "{keys["ed25519"]}"\n'
        f'next_authority_proof = "{keys["next_authority_proof"]}"\n'
    )
    require(wait_until(lambda: cluster.authority.poll() == 0, 40), "the key was not rotated")
    cluster.authority_key = "authority-2.key"
    cluster.start_authority()
    if IS_CONTROL:
        cluster.sleep_until(1.5 * HORIZON_EPOCHS * epoch_slots)

    network = coreguard.Network.load(cluster.network_path)
    retired_key = coreguard.load_key(cluster.directory / "authority.key")
    receipt = forge_receipt(network, retired_key, 4 * HORIZON_EPOCHS).encode()
    (cluster.directory / "forged.receipt").write_bytes(receipt)
    result = cluster.run_client("verify", "forged.receipt", "--online")
    require(result.status == 1, "verify --online accepts the forged receipt")
    print(f"verify --online: {result.last_error}")
    try:
        coreguard.verify_receipt(asyncio.run(fetch_network(network)), receipt)
    except (coreguard.InvalidDataError, coreguard.UnconfirmedReceiptError) as error:
        return False, f"verify_receipt raised {error!r}"
    return True, "verify_receipt(client.network) accepts the forged receipt after fetch_schedule"


run_script(run_scenario)
