"""Work reports, guarantees, availability certificates and receipt files."""

from dataclasses import dataclass, field
from itertools import pairwise
from typing import Self

from .codec import Reader, decode_exact, encode_int, encode_list, split_chunks
from .crypto import compute_hash, is_valid_signature
from .errors import InvalidDataError
from .merkle import SEGMENT_SIZE, compute_segments_root
from .network import Network, Record, encode_records, read_records
from .package import PUBLISH_CODE_HASH

_FILE_PREFIX = b"coreguard-receipt\1"

Signatures = tuple[tuple[int, bytes], ...]
"""Pairs of a validator index and its signature."""


@dataclass(frozen=True)
class Digest:
    """The result of one work item: its output, or the number of a refine error."""

    code_hash: bytes
    result: bytes | int

    @classmethod
    def read(cls, reader: Reader) -> Self:
        reader.read_int(4)  # Service
        code_hash = reader.read_hash()
        reader.read_bytes(32 + 8)  # Payload hash, accumulate gas
        result = reader.read_tag(7) or reader.read_blob()
        for _ in range(5):  # Refine load
            reader.read_compact()
        return cls(code_hash, result)


@dataclass(frozen=True)
class Report:
    """The fields of a work report that a builder uses, and its whole `encoding`."""

    package_hash: bytes
    bundle_length: int
    erasure_root: bytes
    shard_count: int
    segments_root: bytes
    export_count: int
    anchor: bytes
    anchor_slot: int
    core: int
    digests: tuple[Digest, ...]
    encoding: bytes = field(repr=False)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.offset
        package_hash, bundle_length = reader.read_hash(), reader.read_int(4)
        erasure_root, shard_count = reader.read_hash(), reader.read_int(2)
        segments_root, export_count = reader.read_hash(), reader.read_int(2)
        anchor, anchor_slot = reader.read_hash(), reader.read_int(4)
        reader.read_bytes(4 * 32 + 4)  # State roots, lookup anchor
        reader.read_hashes()  # Prerequisites
        core = reader.read_compact()
        reader.read_hash()  # Authorizer hash
        reader.read_compact()  # Auth gas
        reader.read_blob()  # Auth output
        reader.read_bytes(64 * reader.read_compact())  # Mappings
        digests = reader.read_list(Digest.read)
        return cls(
            *(package_hash, bundle_length, erasure_root, shard_count, segments_root, export_count),
            *(anchor, anchor_slot, core, digests, reader.data[start : reader.offset]),
        )

    @property
    def hash(self) -> bytes:
        return compute_hash(self.encoding)

    def get_file_size(self) -> int:
        """Returns the size of the published file, if this reports one successful `publish`."""
        match self.digests:
            case [Digest(code_hash, bytes(output))] if code_hash == PUBLISH_CODE_HASH:
                return decode_exact(output, lambda reader: reader.read_int(4))
        raise InvalidDataError(f"package 0x{self.package_hash.hex()} did not publish a file")

    def verify_file(self, data: bytes) -> None:
        """Raises `InvalidDataError` unless the package published exactly `data`."""
        segments = [chunk.ljust(SEGMENT_SIZE, b"\0") for chunk in split_chunks(data, SEGMENT_SIZE)]
        if (
            len(data) != self.get_file_size()
            or compute_segments_root(segments) != self.segments_root
        ):
            raise InvalidDataError(f"package 0x{self.package_hash.hex()} published other data")


@dataclass(frozen=True)
class Guarantee:
    """A report that two or three guarantors of its core signed."""

    report: Report
    slot: int
    signatures: Signatures = field(repr=False)

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(Report.read(reader), reader.read_int(4), _read_signatures(reader))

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
        return cls(reader.read_int(4), _read_signatures(reader))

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
        record = network.get_record(self.epoch)
        next_record = network.find_record(self.epoch + 1) or record
        prefix = b"coreguard_assurance" + network.id + report.hash
        for index, signature in self.assurances:
            message = prefix + encode_int(parameters.get_shard_index(report.core, index), 2)
            keys = (each.roster.validators[index].ed25519 for each in (record, next_record))
            if not any(is_valid_signature(key, message, signature) for key in keys):
                raise InvalidDataError(f"assurance of validator {index} has a bad signature")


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


def verify_receipt(network: Network, contents: bytes) -> Receipt:
    """Decodes and verifies the `contents` of a receipt file, offline."""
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

    receipt = decode_exact(contents[len(_FILE_PREFIX) : -32], read_receipt)
    network = network.append_records(
        record for record in receipt.records if record not in network.records
    )
    receipt.guarantee.verify(network)
    receipt.certificate.verify(network, receipt.guarantee)
    return receipt


def _read_signatures(reader: Reader) -> Signatures:
    return reader.read_list(lambda _: (reader.read_int(2), reader.read_bytes(64)))


def _encode_signatures(signatures: Signatures) -> bytes:
    return encode_list(encode_int(index, 2) + signature for index, signature in signatures)


def _check_signer_indices(signatures: Signatures, min_count: int, validator_count: int) -> None:
    if len(signatures) < min_count:
        raise InvalidDataError(f"{len(signatures)} signatures, expected at least {min_count}")
    indices = [index for index, _ in signatures]
    if any(left >= right for left, right in pairwise([*indices, validator_count])):
        raise InvalidDataError(f"signers {indices} are not ascending below {validator_count}")
