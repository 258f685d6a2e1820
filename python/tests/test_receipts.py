"""Receipt files: exchange with the CLI, forgeries, and a schedule with a change of authority."""

from dataclasses import replace

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from harness import Deployment, generate_data, run_cli, write_desired_state

from coreguard import Client, InvalidDataError, UnavailableError, load_key, verify_receipt
from coreguard.codec import encode_int
from coreguard.crypto import compute_hash
from coreguard.network import Record


def test_verifies_receipt_of_cli(devnet):
    data = generate_data(9_000)
    result, contents = devnet.submit_with_cli(2, data)
    receipt = verify_receipt(devnet.network, contents)
    assert f"0x{receipt.report.hash.hex()}" == result["report_hash"]
    assert receipt.encode() == contents
    receipt.report.verify_file(data)
    for other_data in (data + b"\0", data[::-1]):
        with pytest.raises(InvalidDataError, match="published other data"):
            receipt.report.verify_file(other_data)


def test_every_changed_byte_is_rejected(devnet, receipt):
    # The guarantee's slot is unsigned, and any slot of its rotation is valid.
    slot_offset = receipt.encode().index(receipt.report.encoding) + len(receipt.report.encoding)
    for offset in set(range(len(receipt.encode()) - 32)) - {slot_offset}:
        body = bytearray(receipt.encode()[:-32])
        body[offset] ^= 0x80
        with pytest.raises(InvalidDataError):
            verify_receipt(devnet.network, bytes(body) + compute_hash(bytes(body)))


def test_truncated_receipt_is_rejected(devnet, receipt):
    with pytest.raises(InvalidDataError, match="checksum"):
        verify_receipt(devnet.network, receipt.encode()[:-1])


def test_repeated_assurance_is_rejected(devnet, receipt):
    certificate = replace(receipt.certificate, assurances=receipt.certificate.assurances[:1] * 7)
    with pytest.raises(InvalidDataError, match="not ascending"):
        verify_receipt(devnet.network, replace(receipt, certificate=certificate).encode())


def forge_receipt(network, receipt, authority_key):
    """Signs the report of `receipt` with validators that `authority_key` invents."""
    first, report = network.records[0], receipt.report
    keys = [Ed25519PrivateKey.generate() for _ in first.roster.validators]
    validators = tuple(
        replace(validator, ed25519=key.public_key().public_bytes_raw())
        for validator, key in zip(first.roster.validators, keys, strict=True)
    )
    epoch = network.parameters.get_epoch(receipt.guarantee.slot)
    record = Record(epoch, 2, bytes(32), None, replace(first.roster, validators=validators))
    message = b"coreguard_schedule" + network.id + compute_hash(record.encode())
    record = replace(record, signature=authority_key.sign(message))
    group = network.insert_records([record]).get_guarantors(report.core, receipt.guarantee.slot)
    signatures = tuple((i, keys[i].sign(b"jam_guarantee" + report.hash)) for i in sorted(group))
    prefix = b"coreguard_assurance" + network.id + report.hash
    assurances = tuple(
        (i, key.sign(prefix + encode_int(network.parameters.get_shard_index(report.core, i), 2)))
        for i, key in enumerate(keys)
    )
    return replace(
        receipt,
        guarantee=replace(receipt.guarantee, signatures=signatures),
        certificate=replace(receipt.certificate, epoch=epoch, assurances=assurances),
        records=(record,),
    ).encode()


async def test_receipts_after_change_of_authority(tmp_path):
    desired_state = write_desired_state(tmp_path, 6)
    old_key, new_key = tmp_path / "old.key", tmp_path / "new.key"
    run_cli("keygen", output=old_key)
    successor = run_cli("keygen", "--next-authority", output=new_key)
    network_path, state_path = tmp_path / "network.json", tmp_path / "desired-state.toml"
    options = {"desired_state": state_path, "horizon_epochs": 2}
    parameters = {
        "slot_ms": 1000,
        "rotation_slots": 1,
        "epoch_slots": 2,
        "tickets_per_validator": 0,
    }
    run_cli("network", "create", key=old_key, output=network_path, **parameters, **options)
    deployment = Deployment(tmp_path)
    network, data = deployment.network, generate_data(5_000)

    with deployment.start_nodes(range(6)):
        state_path.write_text(
            f'next_authority = "{successor["ed25519"]}"\n'
            f'next_authority_proof = "{successor["next_authority_proof"]}"\n{desired_state}'
        )
        run_cli("network", "authority", "--once", key=old_key, network=network_path, **options)
        options["horizon_epochs"] = 100
        run_cli("network", "authority", "--once", key=new_key, network=network_path, **options)

        async with Client(network) as client:
            await client._peers.fetch_schedule(50)
            known_network = client.network
            [handover] = [record for record in known_network.records if record.next_authority]
            assert not known_network.find_record(handover.epochs.stop)
        await deployment.wait_for_slot(handover.epochs.stop * 2)
        async with Client(network) as client:
            receipt = await client.submit_package(deployment.build_package(0, data))
        async with Client(network) as client:
            await client.fetch_schedule()
            assert set(receipt.records) < set(client.network.records)
        _, cli_contents = deployment.submit_with_cli(1, data)
        invented = forge_receipt(network, receipt, load_key(old_key))
        with pytest.raises(UnavailableError, match="a retired authority key"):
            verify_receipt(network, invented)
        assert verify_receipt(network, invented, allow_unconfirmed=True).report == receipt.report
        async with Client(network) as client:
            with pytest.raises(InvalidDataError, match="record of epoch"):
                await client.verify_receipt(invented)
            assert await client.verify_receipt(receipt.encode()) == receipt

    assert deployment.verify_with_cli(receipt, data)["report_hash"][2:] == receipt.report.hash.hex()
    cli_receipt = verify_receipt(network, cli_contents)
    assert cli_receipt.encode() == cli_contents
    assert cli_receipt.records == receipt.records
    assert cli_receipt.records[0] == handover
    with pytest.raises(InvalidDataError, match=r"record of epoch \d+ has a bad signature"):
        verify_receipt(network, replace(receipt, records=receipt.records[1:]).encode())

    def sign_with_retired_key(record: Record) -> Record:
        message = b"coreguard_schedule" + network.id + compute_hash(record.encode())
        return replace(record, signature=load_key(old_key).sign(message))

    forged = replace(receipt, records=tuple(map(sign_with_retired_key, receipt.records[1:])))
    verify_receipt(network, forged.encode())
    verify_receipt(known_network, cli_contents)
    with pytest.raises(InvalidDataError, match="record of epoch"):
        verify_receipt(known_network, forged.encode())
