"""Immutable values. `crates/python/src/values.rs` passes their fields in this order."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import IntEnum
from hashlib import blake2b
from typing import NamedTuple

from . import _native
from .errors import InvalidDataError

Signatures = tuple[tuple[int, bytes], ...]
"""Pairs of a validator index and its signature."""


@dataclass(frozen=True)
class Package:
    """A signed work package. Submitting it again is safe: it has one possible report."""

    core: int
    encoding: bytes = field(repr=False)
    extrinsic_data: bytes = field(repr=False)

    @property
    def hash(self) -> bytes:
        return blake2b(self.encoding, digest_size=32).digest()

    def split_extrinsics(self) -> list[bytes]:
        """Returns each extrinsic, as JSON-RPC takes them. Raises `ValueError` for a bad length."""
        return _native.split_extrinsics(self)


@dataclass(frozen=True)
class Program:
    """A PVM program and its arguments. `blob` is the contents of a `.jam` file."""

    blob: bytes = field(repr=False)
    export_count: int
    """The exact number of segments that the program exports."""
    payload: bytes = b""
    refine_gas: int = _native.MAX_REFINE_GAS


class Import(NamedTuple):
    """A segment of `source`, which is a segments root or, if `is_by_package`, a package hash."""

    source: bytes
    segment_index: int
    is_by_package: bool = False


class WorkError(IntEnum):
    """Why a work item's program failed. Its exports are then zeros."""

    OUT_OF_GAS = 1
    PANIC = 2
    BAD_EXPORTS = 3
    OUTPUT_OVERSIZE = 4
    BAD_CODE = 5
    CODE_OVERSIZE = 6


@dataclass(frozen=True)
class Refinement:
    """What the program of one work item returned, exported and consumed."""

    result: bytes | WorkError
    gas_used: int
    exports: Sequence[bytes] = field(default=(), repr=False)
    """Each is padded with zeros to `SEGMENT_SIZE`."""

    def __post_init__(self) -> None:
        if (size := max(map(len, self.exports), default=0)) > _native.SEGMENT_SIZE:
            raise ValueError(f"an export has {size} bytes, the maximum is {_native.SEGMENT_SIZE}")


@dataclass(frozen=True)
class Context:
    """The refinement context, which a report copies from its package."""

    anchor: bytes
    anchor_slot: int
    prerequisites: tuple[bytes, ...]


@dataclass(frozen=True)
class Digest:
    """The result of one work item: its output, or why its program failed."""

    code_hash: bytes
    result: bytes | WorkError
    accumulate_gas: int
    gas_used: int
    import_count: int
    extrinsic_count: int
    extrinsic_size: int
    export_count: int


@dataclass(frozen=True)
class Report:
    """The fields of a work report that a builder uses, and its whole `encoding`."""

    package_hash: bytes
    bundle_length: int
    erasure_root: bytes
    shard_count: int
    segments_root: bytes
    export_count: int
    context: Context
    core: int
    authorizer_hash: bytes
    mappings: tuple[tuple[bytes, bytes], ...]
    """The hash and the segments root of each package that is imported by hash."""
    digests: tuple[Digest, ...]
    encoding: bytes = field(repr=False)

    @property
    def hash(self) -> bytes:
        return blake2b(self.encoding, digest_size=32).digest()

    @property
    def anchor_slot(self) -> int:
        return self.context.anchor_slot

    @property
    def is_successful(self) -> bool:
        """Whether every work item's program succeeded. A receipt does not imply that."""
        return not any(isinstance(digest.result, WorkError) for digest in self.digests)

    def get_file_size(self) -> int:
        """Returns the size of the published file, if this reports one successful `publish`."""
        match self.digests:
            case [
                Digest(
                    _native.PUBLISH_CODE_HASH | _native.PUBLISH_TRANSPOSED_CODE_HASH, bytes(output)
                )
            ] if len(output) == 4:
                return int.from_bytes(output, "little")
        raise InvalidDataError(f"package 0x{self.package_hash.hex()} did not publish a file")

    def verify_file(self, data: bytes) -> None:
        """Raises `InvalidDataError` unless the package published exactly `data`."""
        size = self.get_file_size()
        if len(data) != size or _native.compute_file_root(data) != self.segments_root:
            raise InvalidDataError(f"package 0x{self.package_hash.hex()} published other data")


@dataclass(frozen=True)
class Guarantee:
    """A report that two or three guarantors of its core signed."""

    report: Report
    slot: int
    signatures: Signatures = field(repr=False)
    _encoding: bytes = field(repr=False)

    def encode(self) -> bytes:
        return self._encoding


@dataclass(frozen=True)
class Certificate:
    """A quorum of validators' assurances that their shards of a report are on disk."""

    epoch: int
    assurances: Signatures = field(repr=False)


@dataclass(frozen=True)
class Receipt:
    """A guarantee and its certificate."""

    guarantee: Guarantee
    certificate: Certificate
    _encoding: bytes = field(repr=False)

    @property
    def report(self) -> Report:
        return self.guarantee.report

    def encode(self) -> bytes:
        """Returns the contents of a receipt file."""
        return self._encoding


@dataclass(frozen=True)
class FileReceipt:
    """What the verified receipt of a file of any size says."""

    file_size: int
    builder: bytes | None
    """The builder's public key. It is `None` for the receipt of a single package."""
    package_hashes: tuple[bytes, ...] = field(repr=False)
    """The package of each part, in the file's order."""
    retention_end_slot: int
    """The slot in which the retention of the oldest part ends."""


class FileProgress(NamedTuple):
    """The bytes of a file that are certified, or those of a range that are written."""

    completed_size: int
    total_size: int


@dataclass(frozen=True)
class ListedPackage:
    """A verified guarantee, and whether a quorum confirms that it holds the report's shards."""

    guarantee: Guarantee
    is_certified: bool | None
    """`None` if neither a quorum confirms it nor two thirds deny it."""


@dataclass(frozen=True)
class Segment:
    """An exported segment and its import proof, which runs from the root to the leaf."""

    index: int
    data: bytes = field(repr=False)
    proof: tuple[bytes, ...] = field(repr=False)

    def verify(self, segments_root: bytes) -> None:
        """Raises `InvalidDataError` unless this is export `index` of `segments_root`."""
        if not _native.is_segment_proven(segments_root, self.index, self.data, self.proof):
            raise InvalidDataError(f"segment {self.index} is not in root 0x{segments_root.hex()}")


@dataclass(frozen=True)
class WorkItem:
    """One run of a program."""

    service: int
    code_hash: bytes
    program_name: str
    """The name of a built-in program, or else `code_hash` in `0x` hexadecimal."""
    refine_gas: int
    accumulate_gas: int
    export_count: int
    payload: bytes
    imports: tuple[Import, ...]
    extrinsics: tuple[tuple[bytes, int], ...]
    """The hash and the size of each."""


@dataclass(frozen=True)
class PackageHeader:
    """A decoded package, without its extrinsic data."""

    core: int
    context: Context
    authorizer_hash: bytes
    builder: bytes
    """The Ed25519 public key that signed the package."""
    items: tuple[WorkItem, ...]

    @property
    def anchor_slot(self) -> int:
        return self.context.anchor_slot

    @property
    def imports(self) -> tuple[Import, ...]:
        return tuple(each for item in self.items for each in item.imports)


@dataclass(frozen=True)
class Bundle:
    """A package with its extrinsics and imports, each verified against the package."""

    header: PackageHeader
    extrinsics: tuple[bytes, ...] = field(repr=False)
    imports: tuple[Segment, ...] = field(repr=False)
    encoding: bytes = field(repr=False)


@dataclass(frozen=True)
class Description:
    """The fields of a report, and those that only its package has."""

    builder: bytes
    """The Ed25519 public key that signed the package."""
    programs: tuple[str, ...]
    """The `program_name` of each work item."""
    results: tuple[bytes | WorkError, ...]
    imports: tuple[Import, ...]


@dataclass(frozen=True)
class JournalEntry:
    """A package that may have been sent."""

    core: int
    anchor_slot: int
    package_hash: bytes
