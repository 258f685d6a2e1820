"""Work reports. Only a report that the Gray Paper permits decodes."""

from collections.abc import Sequence
from copy import copy
from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple, Self

from . import limits
from .codec import Reader, decode_exact, encode_int
from .crypto import compute_hash
from .errors import InvalidDataError
from .limits import check_limit
from .merkle import compute_segments_root, split_segments
from .package import PUBLISH_CODE_HASH, Context, PackageHeader


class Position(NamedTuple):
    """A report's sort key in a listing."""

    anchor_slot: int
    report_hash: bytes = bytes(32)

    @classmethod
    def read(cls, reader: Reader) -> "Position":
        return cls(reader.read_int(4), reader.read_hash())

    def encode(self) -> bytes:
        return encode_int(self.anchor_slot, 4) + self.report_hash


class WorkError(IntEnum):
    """Why a work item's program failed. Its exports are then zeros."""

    OUT_OF_GAS = 1
    PANIC = 2
    BAD_EXPORTS = 3
    OUTPUT_OVERSIZE = 4
    BAD_CODE = 5
    CODE_OVERSIZE = 6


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

    @classmethod
    def read(cls, reader: Reader) -> Self:
        reader.read_int(4)  # Service
        code_hash = reader.read_hash()
        reader.read_hash()  # Payload hash
        accumulate_gas, tag = reader.read_int(8), reader.read_tag(1 + len(WorkError))
        result = WorkError(tag) if tag else reader.read_blob()
        return cls(code_hash, result, accumulate_gas, *(reader.read_compact() for _ in range(5)))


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

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.offset
        package_hash, bundle_length = reader.read_hash(), reader.read_int(4)
        erasure_root, shard_count = reader.read_hash(), reader.read_int(2)
        segments_root, export_count = reader.read_hash(), reader.read_int(2)
        context, core = Context.read(reader), reader.read_compact()
        authorizer_hash = reader.read_hash()
        auth_gas, auth_output = reader.read_compact(), reader.read_blob()
        mapping_reader = copy(reader)
        dependencies = context.prerequisites + reader.read_sorted_keys(value_size=32)
        digests = reader.read_list(Digest.read)
        check_limit("bundle length", bundle_length, limits.MAX_BUNDLE_SIZE, minimum=1)
        check_limit("auth gas", auth_gas, limits.MAX_AUTH_GAS)
        check_limit("dependency count", len(dependencies), limits.MAX_DEPENDENCIES)
        _check_digests(digests, export_count, auth_output)
        mappings = mapping_reader.read_list(lambda each: (each.read_hash(), each.read_hash()))
        encoding = reader.data[start : reader.offset]
        return cls(
            *(package_hash, bundle_length, erasure_root, shard_count, segments_root, export_count),
            *(context, core, authorizer_hash, mappings, digests, encoding),
        )

    @property
    def hash(self) -> bytes:
        return compute_hash(self.encoding)

    @property
    def anchor(self) -> bytes:
        return self.context.anchor

    @property
    def anchor_slot(self) -> int:
        return self.context.anchor_slot

    @property
    def position(self) -> Position:
        return Position(self.anchor_slot, self.hash)

    @property
    def is_successful(self) -> bool:
        """Whether every work item's program succeeded. A receipt does not imply that."""
        return not any(isinstance(digest.result, WorkError) for digest in self.digests)

    def matches_package(self, header: PackageHeader) -> bool:
        """Whether the fields that a report copies from its package equal those of `header`."""
        return (
            self.core == header.core
            and self.context == header.context
            and self.authorizer_hash == header.authorizer_hash
            and self.export_count == header.export_count
        )

    def get_file_size(self) -> int:
        """Returns the size of the published file, if this reports one successful `publish`."""
        match self.digests:
            case [Digest(code_hash, bytes(output))] if code_hash == PUBLISH_CODE_HASH:
                return decode_exact(output, lambda reader: reader.read_int(4))
            case [Digest(result=WorkError() as error)]:
                raise InvalidDataError(
                    f"the program of package 0x{self.package_hash.hex()} failed with {error.name}"
                )
        raise InvalidDataError(f"package 0x{self.package_hash.hex()} did not publish a file")

    def verify_file(self, data: bytes) -> None:
        """Raises `InvalidDataError` unless the package published exactly `data`."""
        if (
            len(data) != self.get_file_size()
            or compute_segments_root(split_segments(data)) != self.segments_root
        ):
            raise InvalidDataError(f"package 0x{self.package_hash.hex()} published other data")


def _check_digests(digests: Sequence[Digest], export_count: int, auth_output: bytes) -> None:
    check_limit("digest count", len(digests), limits.MAX_ITEMS, minimum=1)
    if (total := sum(digest.export_count for digest in digests)) != export_count:
        raise InvalidDataError(f"export count is {export_count}, but the digests have {total}")
    outputs = [auth_output, *(d.result for d in digests if isinstance(d.result, bytes))]
    for name, values, maximum in [
        ("export count", [export_count], limits.MAX_EXPORTS),
        ("output size", [len(output) for output in outputs], limits.MAX_OUTPUT_SIZE),
        ("accumulate gas", [d.accumulate_gas for d in digests], limits.MAX_ACCUMULATE_GAS),
        ("import count", [d.import_count for d in digests], limits.MAX_IMPORTS),
        ("extrinsic count", [d.extrinsic_count for d in digests], limits.MAX_EXTRINSICS),
        ("extrinsic size", [d.extrinsic_size for d in digests], limits.MAX_INPUT_SIZE),
    ]:
        check_limit(name, sum(values), maximum)
