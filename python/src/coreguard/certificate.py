"""Collects a new certificate from the validators that hold a report's shards (CE 206)."""

from collections.abc import Mapping
from contextlib import aclosing, suppress
from functools import partial
from typing import NamedTuple

from .clock import fetch_confirmed_slot
from .codec import decode_exact
from .errors import InvalidDataError, UnavailableError
from .listing import select_listed
from .network import Network, Validator
from .peers import Peers
from .receipt import Certificate, Guarantee, Receipt, read_signature, verify_assurance
from .report import Report
from .transport import Connection

_ASSURANCE_SIZE = 66


class _Signer(NamedTuple):
    validator_index: int
    successor: Validator | None = None
    """It must list the report, or retired keys could certify one that a quorum has excluded."""


async def collect_receipt(peers: Peers, guarantee: Guarantee) -> Receipt:
    """Asks the current keys for a quorum, and then the keys around each earlier replacement."""
    first_epoch = peers.network.parameters.get_epoch(guarantee.slot)
    current_epoch = max(await _fetch_holder_epoch(peers, guarantee.report), first_epoch)
    validators = peers.network.get_record(current_epoch).roster.validators
    try:
        signers = {each: _Signer(index) for index, each in enumerate(validators)}
        return await _collect_assurances(peers, guarantee, current_epoch, signers)
    except UnavailableError:
        with suppress(UnavailableError):
            await peers.fetch_schedule_range(range(first_epoch, current_epoch))
        for epoch in _list_handover_epochs(peers.network, range(first_epoch, current_epoch)):
            # A certificate admits the keys of its epoch and of the next one.
            signers = {}
            for record in map(peers.network.get_record, (epoch, epoch + 1)):
                for index, signer in enumerate(record.roster.validators):
                    current = validators[index]
                    if signer.ed25519 == current.ed25519:
                        signers[current] = _Signer(index)
                    else:
                        # In its first epoch, a successor need not have listed anything yet.
                        is_retired = epoch + 1 < current_epoch
                        signers[signer] = _Signer(index, current if is_retired else None)
            with suppress(UnavailableError):
                return await _collect_assurances(peers, guarantee, epoch, signers)
        raise


async def _fetch_holder_epoch(peers: Peers, report: Report) -> int:
    """Returns the epoch of the current holders. A local clock that is past the retention of
    `report` would give an invalid certificate, so the validators' floors then decide."""
    parameters, epoch = peers.network.parameters, await peers.fetch_current_epoch()
    end_slot = parameters.get_retention_end_slot(report.anchor_slot)
    if epoch <= parameters.get_epoch(end_slot - 1):
        return epoch
    confirmed_slot = await fetch_confirmed_slot(peers)
    if confirmed_slot >= end_slot:
        raise UnavailableError(f"the retention of the report ended in slot {end_slot}")
    return await peers.fetch_latest_epoch(parameters.get_epoch(confirmed_slot))


def _list_handover_epochs(network: Network, epochs: range) -> list[int]:
    """Returns those of `epochs` after which some index has another key, newest first."""

    def list_keys(epoch: int) -> list[bytes]:
        return [each.ed25519 for each in network.get_record(epoch).roster.validators]

    last_epochs = (record.epochs[-1] for record in reversed(network.records))
    return [
        epoch
        for epoch in last_epochs
        if epoch in epochs
        and network.find_record(epoch + 1)
        and list_keys(epoch) != list_keys(epoch + 1)
    ]


async def _collect_assurances(
    peers: Peers, guarantee: Guarantee, epoch: int, signers: Mapping[Validator, _Signer]
) -> Receipt:
    quorum, report = peers.network.parameters.quorum, guarantee.report

    async def request_assurance(connection: Connection, validator: Validator) -> tuple[int, bytes]:
        [reply] = await connection.send_request(206, [report.hash], 1, _ASSURANCE_SIZE)
        index, signature = decode_exact(reply, read_signature)
        verify_assurance(peers.network, epoch, report, index, signature)
        if index != signers[validator].validator_index:
            raise InvalidDataError(f"{validator} sent the assurance of index {index}")
        if successor := signers[validator].successor:
            await peers.query_validator(successor, partial(_check_listed, report))
        return index, signature

    signatures: dict[int, bytes] = {}
    async with aclosing(peers.poll_pooled(signers, request_assurance)) as assurances:
        async for index, signature in assurances:
            signatures[index] = signature
            if len(signatures) == quorum:
                certificate = Certificate(epoch, tuple(sorted(signatures.items())))
                return await peers.verify_certificate(certificate, guarantee)
    raise UnavailableError(
        f"{len(signatures)} validators assure the guaranteed report, expected {quorum}"
    )


async def _check_listed(report: Report, connection: Connection, _: Validator) -> None:
    if not await select_listed(connection, [report.position]):
        raise UnavailableError(f"the successor does not list report 0x{report.hash.hex()}")
