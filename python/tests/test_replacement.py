"""Reads after the authority has given most indices to validators that hold no shards."""

import asyncio
from dataclasses import replace

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from harness import Deployment, generate_data, run_cli, start_cli, write_desired_state

from coreguard import Client, Journal, Receipt, UnavailableError
from coreguard.codec import encode_list
from coreguard.network import Parameters
from coreguard.peers import Peers


async def test_reads_ask_the_earlier_holders_of_replaced_indices(tmp_path):
    """Indices 2 to 5 go from validators 2 to 5 to validators 6 to 9, which never start."""
    rollups, *entries = write_desired_state(tmp_path, 10).split("[[validators]]")
    network_path, state_path = tmp_path / "network.json", tmp_path / "desired-state.toml"
    options = {"key": tmp_path / "authority.key", "desired_state": state_path}
    parameters = {"slot_ms": 1000, "rotation_slots": 1, "epoch_slots": 2, "horizon_epochs": 2}
    run_cli("keygen", output=options["key"])
    state_path.write_text("[[validators]]".join([rollups, *entries[:6]]))
    run_cli(
        "network", "create", output=network_path, tickets_per_validator=0, **parameters, **options
    )
    deployment, data = Deployment(tmp_path), generate_data(5_000)
    replaced_validators = set(map(deployment.get_validator, range(2, 6)))
    authority = ("network", "authority", "--ignore-incomplete-successors")

    with deployment.start_nodes(range(6)), Journal(tmp_path / "journal") as journal:
        async with Client(deployment.network) as client:
            with start_cli(*authority, network=network_path, horizon_epochs=2, **options):
                receipt = await client.submit_resumable(deployment.key, 0, data, journal)
            # One run signs all four replacements, since no quorum answers after the second.
            state_path.write_text("[[validators]]".join([rollups, *entries[:2], *entries[6:]]))
            run_cli(*authority, "--once", network=network_path, horizon_epochs=7, **options)
            async with asyncio.timeout(40):
                while replaced_validators & set(await client._peers.fetch_current_validators()):
                    await asyncio.sleep(0.2)

        async with Client(deployment.network) as client:
            assert await client.fetch_file(receipt.guarantee, from_shards=True) == data
            guarantee = await client.find_guarantee(receipt.report.package_hash)
            assert guarantee.report == receipt.report


async def test_holders_include_every_key_of_an_index_since_the_first_slot(devnet, monkeypatch):
    [record], epoch_slots = devnet.network.records, devnet.network.parameters.epoch_slots
    first, *others = record.roster.validators

    def build_record(epoch):
        validators = (replace(first, ed25519=bytes([epoch]) * 32), *others)
        roster = replace(record.roster, validators=validators)
        return replace(record, first_epoch=epoch, epoch_count=1, roster=roster)

    monkeypatch.setattr(Parameters, "get_current_slot", lambda _: 3 * epoch_slots)
    peers = Peers(replace(devnet.network, records=tuple(map(build_record, range(5)))))
    holders = await peers.fetch_holders(first_slot=epoch_slots)
    keys = [(each.validator.ed25519[0], each.is_current) for each in holders if each.index == 0]
    assert keys == [(3, True), (2, False), (1, False)]
    assert len(holders) == len(others) + 3


@pytest.mark.parametrize("is_listed", [True, False])
async def test_predecessors_complete_a_receipt_only_if_their_successors_list_the_report(
    devnet: Deployment, receipt: Receipt, monkeypatch: pytest.MonkeyPatch, is_listed: bool
) -> None:
    """Mocks without shards take over indices 0 to 2 after the epoch of `receipt`."""
    keys = [Ed25519PrivateKey.generate() for _ in range(3)]
    monkeypatch.setattr(devnet, "load_validator_key", keys.__getitem__)
    page = b"\1" + encode_list([receipt.report.position.encode()] * is_listed)
    async with devnet.mock_validators(range(3), {206: [], 208: [page]}) as (network, _):
        [first], [record] = devnet.network.records, network.records
        validators = list(record.roster.validators)
        for index, key in enumerate(keys):
            public_key = key.public_key().public_bytes_raw()
            validators[index] = replace(validators[index], ed25519=public_key)
        roster = replace(record.roster, validators=tuple(validators))
        parameters = network.parameters
        epoch = parameters.get_epoch(receipt.guarantee.slot) + 1
        records = (
            replace(first, epoch_count=epoch),
            replace(record, first_epoch=epoch, epoch_count=9, roster=roster),
        )
        slot = (epoch + 2) * parameters.epoch_slots
        monkeypatch.setattr(Parameters, "get_current_slot", lambda _: slot)
        async with Client(replace(network, records=records)) as client:
            if is_listed:
                collected = await client.collect_receipt(receipt.guarantee)
                assert collected.certificate.epoch == epoch - 1
            else:
                with pytest.raises(UnavailableError, match="6 validators assure"):
                    await client.collect_receipt(receipt.guarantee)
