"""A client among validators of which one holds a second signed record."""

from dataclasses import replace
from types import SimpleNamespace
from typing import Any

import pytest
from harness import Deployment

from coreguard import Client, UnavailableError
from coreguard.network import Roster, Validator
from coreguard.peers import Peers


@pytest.mark.parametrize("has_outage", [False, True])
async def test_record_of_one_validator_is_not_confirmed(
    devnet: Deployment, monkeypatch: pytest.MonkeyPatch, has_outage: bool
) -> None:
    [first] = devnet.network.records
    epoch, validators = first.epochs.stop, first.roster.validators
    running = validators[:1] if has_outage else validators

    async def query_validator(_: Peers, validator: Validator, request: Any) -> Any:
        if validator not in running:
            raise UnavailableError("the validator is down")
        record = replace(first, first_epoch=epoch, epoch_count=1 + (validator == validators[0]))

        async def send_request(*_: object) -> list[bytes]:
            return [record.encode_header() + bytes([record.epoch_count]) * 64]

        return await request(SimpleNamespace(send_request=send_request), validator)

    monkeypatch.setattr("coreguard.network.is_valid_signature", lambda *_: True)
    monkeypatch.setattr(Roster, "read_delta", lambda roster, _: roster)
    monkeypatch.setattr(Peers, "query_validator", query_validator)
    monkeypatch.setattr(Peers, "sort_validators", lambda _, validators: list(validators))
    async with Client(devnet.network) as client:
        await client._peers.fetch_schedule(epoch)
        if has_outage:
            assert client.network.find_record(epoch) is None
            with pytest.raises(UnavailableError, match="1 validators confirm"):
                await client._peers.confirm_record(epoch)
            running = validators
            await client._peers.confirm_record(epoch)
        assert client.network.end_epoch == client._peers.network.end_epoch == epoch + 1
