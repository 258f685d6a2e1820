"""Guarantees, availability certificates and receipt files."""

from dataclasses import dataclass, field
from itertools import pairwise
from typing import Self

from .codec import Reader, decode_exact, encode_int, encode_list
from .crypto import compute_hash, is_valid_signature
from .errors import InvalidDataError, UnconfirmedReceiptError
from .limits import check_limit
from .network import Network, Record, encode_records, read_records
from .report import Report

_FILE_PREFIX = b"coreguard-receipt\1"

Signatures = tuple[tuple[int, bytes], ...]
"""Pairs of a validator index and its signature."""


@dataclass(frozen=True)
class Guarantee:
    """A report that two or three guarantors of its core signed."""

    report: Report
    slot: int
    signatures: Signatures = field(repr=False)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(Report.read(reader), reader.read_int(4), reader.read_list(read_signature))

    def encode(self) -> bytes:
        return self.report.encoding + encode_int(self.slot, 4) + _encode_signatures(self.signatures)

    def verify(self, network: Network) -> None:
        """Raises `InvalidDataError` unless the guarantee is valid in `network`."""
        report, parameters = self.report, network.parameters
        if report.anchor != network.id:
            raise InvalidDataError(f"report is anchored to network 0x{report.anchor.hex()}")
        if report.shard_count != parameters.validator_count:
            raise InvalidDataError(
                f"report has {report.shard_count} shards, expected {parameters.validator_count}"
            )
        if self.slot not in (window := parameters.get_signing_window(report.anchor_slot)):
            raise InvalidDataError(f"guarantee slot {self.slot} is outside the window {window}")
        _check_signer_indices(self.signatures, 2, parameters.validator_count)
        guarantors = network.get_guarantors(report.core, self.slot)
        message = b"jam_guarantee" + report.hash
        for index, signature in self.signatures:
            if index not in guarantors:
                raise InvalidDataError(
                    f"validator {index} is not assigned to core {report.core} in slot {self.slot}"
                )
            if not is_valid_signature(guarantors[index].ed25519, message, signature):
                raise InvalidDataError(f"guarantor {index} has a bad signature")


@dataclass(frozen=True)
class Certificate:
    """A quorum of validators' assurances that their shards of a report are on disk."""

    epoch: int
    assurances: Signatures = field(repr=False)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.read_int(4), reader.read_list(read_signature))

    def encode(self) -> bytes:
        return encode_int(self.epoch, 4) + _encode_signatures(self.assurances)

    def verify(self, network: Network, guarantee: Guarantee) -> None:
        """Raises `InvalidDataError` unless this certifies the already verified `guarantee`."""
        report, parameters = guarantee.report, network.parameters
        first_epoch = parameters.get_epoch(guarantee.slot)
        last_epoch = parameters.get_epoch(parameters.get_retention_end_slot(report.anchor_slot) - 1)
        if not first_epoch <= self.epoch <= last_epoch:
            raise InvalidDataError(
                f"certificate epoch is {self.epoch}, expected {first_epoch} to {last_epoch}"
            )
        _check_signer_indices(self.assurances, parameters.quorum, parameters.validator_count)
        for index, signature in self.assurances:
            verify_assurance(network, self.epoch, report, index, signature)


@dataclass(frozen=True)
class Receipt:
    """A guarantee, its certificate, and the records that link their signers to `network.json`."""

    guarantee: Guarantee
    certificate: Certificate
    records: tuple[Record, ...] = field(repr=False)

    @property
    def report(self) -> Report:
        return self.guarantee.report

    def encode(self) -> bytes:
        """Returns the contents of a receipt file."""
        body = _FILE_PREFIX + self.report.anchor + self.guarantee.encode()
        body += self.certificate.encode() + encode_records(self.records)
        return body + compute_hash(body)


def verify_assurance(
    network: Network, epoch: int, report: Report, index: int, signature: bytes
) -> None:
    """Raises `InvalidDataError` unless the key at `index` in `epoch` or the next signed."""
    parameters, record = network.parameters, network.get_record(epoch)
    check_limit("assurer index", index, parameters.validator_count - 1)
    shard_index = parameters.get_shard_index(report.core, index)
    message = b"coreguard_assurance" + network.id + report.hash + encode_int(shard_index, 2)
    records = (record, network.find_record(epoch + 1) or record)
    keys = (each.roster.validators[index].ed25519 for each in records)
    if not any(is_valid_signature(key, message, signature) for key in keys):
        raise InvalidDataError(f"assurance of validator {index} has a bad signature")


def build_receipt(network: Network, guarantee: Guarantee, certificate: Certificate) -> Receipt:
    """Adds the records of `network` that an offline verifier needs."""
    last_epoch = certificate.epoch + 1
    epochs = (network.parameters.get_epoch(guarantee.slot), certificate.epoch, last_epoch)
    records = tuple(
        record
        for record in network.records[1:]
        if any(epoch in record.epochs for epoch in epochs)
        or (record.next_authority and record.first_epoch < last_epoch)
    )
    return Receipt(guarantee, certificate, records)


def verify_receipt(
    network: Network, contents: bytes, *, allow_unconfirmed: bool = False
) -> Receipt:
    """Decodes and verifies the `contents` of a receipt file, offline.

    Raises `UnconfirmedReceiptError` if it needs validators that `network` does not name. With
    `allow_unconfirmed` it accepts those, although a retired authority key can invent them.
    """
    receipt = decode_receipt(network, contents)
    _verify_signatures(network, receipt, receipt.records)
    confirmed = tuple(record for record in receipt.records if _has_validators_of(network, record))
    if confirmed != receipt.records and not allow_unconfirmed:
        try:
            # A receipt embeds the next epoch's record even if it needs none of its keys.
            _verify_signatures(network, receipt, confirmed)
        except InvalidDataError:
            raise UnconfirmedReceiptError(
                "only the receipt's own records name its validators, and a retired authority key "
                "could have signed those; call Client.verify_receipt"
            ) from None
    return receipt


def decode_receipt(network: Network, contents: bytes) -> Receipt:
    """Decodes the `contents` of a receipt file, and verifies no signature."""
    if not contents.startswith(_FILE_PREFIX):
        raise InvalidDataError(f"receipt does not start with {_FILE_PREFIX!r}")
    if compute_hash(contents[:-32]) != contents[-32:]:
        raise InvalidDataError("receipt checksum does not match: the file is corrupt or truncated")

    def read_receipt(reader: Reader) -> Receipt:
        if (network_id := reader.read_hash()) != network.id:
            raise InvalidDataError(
                f"receipt is for network 0x{network_id.hex()}, expected 0x{network.id.hex()}"
            )
        return Receipt(Guarantee.read(reader), Certificate.read(reader), read_records(reader))

    return decode_exact(contents[len(_FILE_PREFIX) : -32], read_receipt)


def _verify_signatures(network: Network, receipt: Receipt, records: tuple[Record, ...]) -> None:
    network = network.append_records(record for record in records if record not in network.records)
    receipt.guarantee.verify(network)
    receipt.certificate.verify(network, receipt.guarantee)


def _has_validators_of(network: Network, record: Record) -> bool:
    """Returns whether `record` has the keys of the latest record that is known at its start."""
    known = network.get_record(network.get_gap_start(record.first_epoch) - 1)
    known_keys = [validator.ed25519 for validator in known.roster.validators]
    return [validator.ed25519 for validator in record.roster.validators] == known_keys


def read_signature(reader: Reader) -> tuple[int, bytes]:
    """Decodes a validator index and its signature."""
    return reader.read_int(2), reader.read_bytes(64)


def _encode_signatures(signatures: Signatures) -> bytes:
    return encode_list(encode_int(index, 2) + signature for index, signature in signatures)


def _check_signer_indices(signatures: Signatures, min_count: int, validator_count: int) -> None:
    if len(signatures) < min_count:
        raise InvalidDataError(f"{len(signatures)} signatures, expected at least {min_count}")
    indices = [index for index, _ in signatures]
    if any(left >= right for left, right in pairwise([*indices, validator_count])):
        raise InvalidDataError(f"signers {indices} are not ascending below {validator_count}")
