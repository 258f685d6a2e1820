"""After `fetch_schedule`, Python accepts a retired key's receipt that `verify --online` rejects."""

import asyncio
import os
from dataclasses import replace

import coreguard
import coreguard_7ca1b54f as old_client
from coreguard_7ca1b54f.network import Record
from coreguard_7ca1b54f.package import verify_package
from coreguard_7ca1b54f.refine import compute_report
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from blackbox.wire import compute_hash, encode_int
from support import IS_CONTROL, require, wait_until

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
    package = old_client.build_package(network, keys[0], 0, b"never submitted", anchor_slot=slot)
    report = compute_report(parameters, package, verify_package(network, package), [], {})
    indices = sorted(network.insert_records([record]).get_guarantors(0, slot))
    signatures = tuple((i, keys[i].sign(b"jam_guarantee" + report.hash)) for i in indices)
    prefix = b"coreguard_assurance" + network.id + report.hash
    assurances = tuple(
        (index, key.sign(prefix + encode_int(parameters.get_shard_index(0, index), 2)))
        for index, key in enumerate(keys)
    )
    guarantee = old_client.Guarantee(report, slot, signatures)
    return old_client.Receipt(guarantee, old_client.Certificate(epoch, assurances), (record,))


async def verify_online(cluster, receipt):
    async with coreguard.Client(coreguard.Network.load(cluster.network_path)) as client:
        await client.fetch_schedule()
        coreguard.verify_receipt(client.network, receipt)


def test_python_accepts_retired_key(cluster):
    epoch_slots = 5 if IS_CONTROL else 600
    cluster.start(
        slot_ms=300, epoch_slots=epoch_slots, rotation_slots=5, horizon_epochs=HORIZON_EPOCHS
    )
    keys = cluster.generate_key("authority-2.key", "--next-authority")
    cluster.write_desired_state(
        f'next_authority = "{keys["ed25519"]}"\nnext_authority_proof = "{keys["next_authority_proof"]}"\n'
    )
    require(wait_until(lambda: cluster.authority.poll() == 0, 40), "the key was not rotated")
    cluster.authority_key = "authority-2.key"
    cluster.start_authority()
    if IS_CONTROL:
        cluster.sleep_until(1.5 * HORIZON_EPOCHS * epoch_slots)

    network = cluster.load_network()
    retired_key = old_client.load_key(cluster.directory / "authority.key")
    receipt = forge_receipt(network, retired_key, 4 * HORIZON_EPOCHS).encode()
    (cluster.directory / "forged.receipt").write_bytes(receipt)
    result = cluster.run_client("verify", "forged.receipt", "--online")
    require(result.status == 1, "verify --online accepts the forged receipt")
    print(f"verify --online: {result.last_error}")
    try:
        asyncio.run(verify_online(cluster, receipt))
    except (coreguard.InvalidDataError, coreguard.UnconfirmedReceiptError) as error:
        print(f"verify_receipt raised {error!r}")
        return
    raise AssertionError(
        "verify_receipt(client.network) accepts the forged receipt after fetch_schedule"
    )
