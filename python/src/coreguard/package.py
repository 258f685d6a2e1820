"""Builds work packages, and checks any package before it is sent."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple, Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from . import limits
from .codec import Reader, decode_exact, encode_blob, encode_int, encode_list, split_chunks
from .crypto import compute_hash, is_valid_signature
from .errors import InvalidDataError, Reason, RejectedError
from .merkle import SEGMENT_SIZE
from .network import Network, Roster

MAX_FILE_SIZE = limits.MAX_EXPORTS * SEGMENT_SIZE
PUBLISH_CODE_HASH = compute_hash(b"coreguard/program/publish/1")
_PVM_CODE_HASH = compute_hash(b"coreguard/program/pvm/1")
_PROGRAM_NAMES = {
    PUBLISH_CODE_HASH: "publish",
    compute_hash(b"coreguard/program/compute/1"): "compute",
}
# The token and the authorizer's configuration, which count as input.
_AUTHORIZATION_SIZE = 64 + 2 + 32
_BY_PACKAGE_FLAG = 1 << 15
_AUTH_CODE_HASH = compute_hash(b"coreguard/authorizer/builder-key/1")
_REFINE_GAS = limits.MAX_REFINE_GAS
# Guarantors hash extrinsics in parallel, so the largest file uses all 128.
_EXTRINSIC_SIZE = MAX_FILE_SIZE // limits.MAX_EXTRINSICS


@dataclass(frozen=True)
class Package:
    """A signed work package. Submitting it again is safe: it has one possible report."""

    core: int
    encoding: bytes = field(repr=False)
    extrinsic_data: bytes = field(repr=False)

    @property
    def hash(self) -> bytes:
        return compute_hash(self.encoding)


@dataclass(frozen=True)
class Program:
    """A PVM program and its arguments. `blob` is the contents of a `.jam` file."""

    blob: bytes = field(repr=False)
    export_count: int
    """The exact number of segments that the program exports."""
    payload: bytes = b""
    refine_gas: int = limits.MAX_REFINE_GAS


class Import(NamedTuple):
    """A segment of `source`, which is a segments root or, if `is_by_package`, a package hash."""

    source: bytes
    segment_index: int
    is_by_package: bool = False

    @classmethod
    def read(cls, reader: Reader) -> "Import":
        source, (flag, index) = reader.read_hash(), divmod(reader.read_int(2), _BY_PACKAGE_FLAG)
        return cls(source, index, bool(flag))

    def encode(self) -> bytes:
        if self.segment_index not in range(_BY_PACKAGE_FLAG):
            raise ValueError(
                f"segment_index is {self.segment_index}, expected 0 to {limits.MAX_EXPORTS - 1}"
            )
        flag = _BY_PACKAGE_FLAG if self.is_by_package else 0
        return self.source + encode_int(self.segment_index | flag, 2)


Imports = Sequence[Import | tuple[bytes, int]]


@dataclass(frozen=True)
class Context:
    """The refinement context, which a report copies from its package."""

    anchor: bytes
    anchor_slot: int
    chain_state: bytes = field(repr=False)
    """The state roots and the lookup anchor, encoded."""
    prerequisites: tuple[bytes, ...]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        anchor, anchor_slot = reader.read_hash(), reader.read_int(4)
        chain_state = reader.read_bytes(4 * 32 + 4)
        return cls(anchor, anchor_slot, chain_state, reader.read_sorted_keys(value_size=0))

    def encode(self) -> bytes:
        anchor = self.anchor + encode_int(self.anchor_slot, 4)
        return anchor + self.chain_state + encode_list(self.prerequisites)


@dataclass(frozen=True)
class WorkItem:
    """One run of a program, with its fields in the order of their encoding."""

    service: int
    code_hash: bytes
    refine_gas: int
    accumulate_gas: int
    export_count: int
    payload: bytes
    imports: tuple[Import, ...]
    extrinsics: tuple[tuple[bytes, int], ...]
    """The hash and the size of each."""

    @classmethod
    def read(cls, reader: Reader) -> Self:
        service, code_hash = reader.read_int(4), reader.read_hash()
        gas_limits = reader.read_int(8), reader.read_int(8)
        export_count, payload = reader.read_int(2), reader.read_blob()
        imports = reader.read_list(Import.read)
        extrinsics = reader.read_list(lambda _: (reader.read_hash(), reader.read_int(4)))
        return cls(service, code_hash, *gas_limits, export_count, payload, imports, extrinsics)

    def encode(self) -> bytes:
        fields = [
            encode_int(self.service, 4) + self.code_hash,
            encode_int(self.refine_gas, 8) + encode_int(self.accumulate_gas, 8),
            encode_int(self.export_count, 2) + encode_blob(self.payload),
            encode_list(map(Import.encode, self.imports)),
            encode_list(digest + encode_int(size, 4) for digest, size in self.extrinsics),
        ]
        return b"".join(fields)

    @property
    def program_name(self) -> str:
        return _PROGRAM_NAMES.get(self.code_hash, f"0x{self.code_hash.hex()}")

    @property
    def extrinsic_size(self) -> int:
        return sum(size for _, size in self.extrinsics)

    @property
    def input_size(self) -> int:
        return len(self.payload) + self.extrinsic_size + len(self.imports) * limits.IMPORT_SIZE

    @property
    def is_pvm(self) -> bool:
        """Whether the last extrinsic is the program."""
        is_built_in = self.code_hash in _PROGRAM_NAMES
        return (
            not is_built_in and bool(self.extrinsics) and self.extrinsics[-1][0] == self.code_hash
        )

    def is_permitted(self, roster: Roster) -> bool:
        code_hashes = roster.code_hashes
        return self.code_hash in code_hashes or (self.is_pvm and _PVM_CODE_HASH in code_hashes)


@dataclass(frozen=True)
class PackageHeader:
    """A decoded package, without its extrinsic data."""

    core: int
    context: Context
    authorizer_hash: bytes
    builder: bytes | None
    """The key that signed the token, or `None` if the token does not verify."""
    items: tuple[WorkItem, ...]

    @classmethod
    def read(cls, reader: Reader, network: Network) -> Self:
        reader.read_int(4)  # Auth code host
        auth_code_hash, context = reader.read_hash(), Context.read(reader)
        prefix = reader.data[: reader.offset]
        token, suffix_start = reader.read_blob(), reader.offset
        configuration, items = reader.read_blob(), reader.read_list(WorkItem.read)
        message = _get_token_message(network, prefix, reader.data[suffix_start : reader.offset])
        core, key = int.from_bytes(configuration[:2], "little"), configuration[2:]
        has_token = (auth_code_hash, len(key), len(token)) == (_AUTH_CODE_HASH, 32, 64)
        builder = key if has_token and is_valid_signature(key, message, token) else None
        return cls(core, context, compute_hash(auth_code_hash + configuration), builder, items)

    @property
    def anchor_slot(self) -> int:
        return self.context.anchor_slot

    @property
    def export_count(self) -> int:
        return sum(item.export_count for item in self.items)

    @property
    def imports(self) -> tuple[Import, ...]:
        return tuple(each for item in self.items for each in item.imports)

    def resolve_imports(self, mappings: Mapping[bytes, bytes]) -> list[tuple[bytes, int]]:
        """Returns the segments root and the index of each import."""
        return [
            (mappings[each.source] if each.is_by_package else each.source, each.segment_index)
            for each in self.imports
        ]


def build_package(
    network: Network,
    key: Ed25519PrivateKey,
    core: int,
    data: bytes,
    *,
    program: Program | None = None,
    imports: Imports = (),
    anchor_slot: int | None = None,
) -> Package:
    """Signs a package that publishes `data` as its exports, or gives it to `program`.

    For `program`, `data` is extrinsic 0. Each of `imports` is an `Import`, or a segments root and
    a segment index. `anchor_slot` defaults to the current slot.
    """
    network.parameters.check_core(core)
    if anchor_slot is None:
        anchor_slot = network.parameters.get_current_slot()
    item = _build_item(data, program, tuple(Import(*each) for each in imports))
    # Without a chain, the state roots and the lookup anchor are zero.
    context = Context(network.id, anchor_slot, chain_state=bytes(4 * 32 + 4), prerequisites=())
    configuration = encode_int(core, 2) + key.public_key().public_bytes_raw()
    prefix = encode_int(0, 4) + _AUTH_CODE_HASH + context.encode()
    suffix = encode_blob(configuration) + encode_list([item.encode()])
    token = key.sign(_get_token_message(network, prefix, suffix))
    extrinsic_data = data + program.blob if program else data
    return Package(core, prefix + encode_blob(token) + suffix, extrinsic_data)


def compute_authorizer_hash(core: int, builder: bytes) -> bytes:
    return compute_hash(_AUTH_CODE_HASH + encode_int(core, 2) + builder)


def verify_package(network: Network, package: Package) -> PackageHeader:
    """Raises `RejectedError` for a defect that `package.encoding` alone proves."""
    try:
        header = decode_exact(package.encoding, partial(PackageHeader.read, network=network))
    except InvalidDataError as error:
        raise RejectedError(Reason.MALFORMED, str(error)) from error
    if not 1 <= len(header.items) <= limits.MAX_ITEMS:
        detail = f"it has {len(header.items)} work items, expected 1 to {limits.MAX_ITEMS}"
        raise RejectedError(Reason.MALFORMED, detail)
    _check_size(package, header)
    if header.context.anchor != network.id:
        raise RejectedError(Reason.WRONG_NETWORK, f"its anchor is 0x{header.context.anchor.hex()}")
    if header.builder is None:
        raise RejectedError(Reason.UNAUTHORIZED, "its token does not verify")
    if header.core >= network.parameters.core_count:
        raise RejectedError(Reason.WRONG_CORE, f"core {header.core} does not exist")
    return header


def decode_bundle_header(network: Network, bundle: bytes, package_hash: bytes) -> PackageHeader:
    """Raises `InvalidDataError` unless `bundle` starts with the package of `package_hash`."""
    return read_bundle_header(Reader(bundle[: limits.MAX_PACKAGE_SIZE]), network, package_hash)


def read_bundle_header(reader: Reader, network: Network, package_hash: bytes) -> PackageHeader:
    """As `decode_bundle_header`, for a `reader` at the start of a bundle."""
    header = PackageHeader.read(reader, network)
    if compute_hash(reader.data[: reader.offset]) != package_hash:
        raise InvalidDataError(f"bundle does not start with package 0x{package_hash.hex()}")
    return header


def read_extrinsics(reader: Reader, header: PackageHeader) -> tuple[bytes, ...]:
    """Raises `InvalidDataError` unless the extrinsics have the hashes in `header`."""
    extrinsics = []
    for digest, size in (each for item in header.items for each in item.extrinsics):
        extrinsics.append(reader.read_bytes(size))
        if compute_hash(extrinsics[-1]) != digest:
            raise InvalidDataError(f"extrinsic_data lacks extrinsic 0x{digest.hex()}")
    return tuple(extrinsics)


def verify_extrinsics(package: Package, header: PackageHeader) -> None:
    """Raises `InvalidDataError` unless `package.extrinsic_data` has the hashes in `header`."""
    decode_exact(package.extrinsic_data, partial(read_extrinsics, header=header))


def _build_item(data: bytes, program: Program | None, imports: tuple[Import, ...]) -> WorkItem:
    if program is None and len(data) > MAX_FILE_SIZE:
        raise ValueError(f"data has {len(data)} bytes, the maximum is {MAX_FILE_SIZE}")
    extrinsics = [data, program.blob] if program else split_chunks(data, _EXTRINSIC_SIZE)
    return WorkItem(
        service=0,
        code_hash=compute_hash(program.blob) if program else PUBLISH_CODE_HASH,
        refine_gas=program.refine_gas if program else _REFINE_GAS,
        accumulate_gas=0,
        export_count=program.export_count if program else -(-len(data) // SEGMENT_SIZE),
        payload=program.payload if program else b"",
        imports=imports,
        extrinsics=tuple((compute_hash(each), len(each)) for each in extrinsics),
    )


def _check_size(package: Package, header: PackageHeader) -> None:
    items, parents = header.items, {each.source for each in header.imports if each.is_by_package}
    input_size = _AUTHORIZATION_SIZE + sum(item.input_size for item in items)
    dependency_count = len(parents) + len(header.context.prerequisites)
    for name, value, maximum in [
        ("encoded size", len(package.encoding), limits.MAX_PACKAGE_SIZE),
        ("import count", len(header.imports), limits.MAX_IMPORTS),
        ("export count", header.export_count, limits.MAX_EXPORTS),
        ("refine gas", sum(item.refine_gas for item in items), limits.MAX_REFINE_GAS),
        ("accumulate gas", sum(item.accumulate_gas for item in items), limits.MAX_ACCUMULATE_GAS),
        ("extrinsic count", sum(len(item.extrinsics) for item in items), limits.MAX_EXTRINSICS),
        ("input size", input_size, limits.MAX_INPUT_SIZE),
        ("count of prerequisites and imported packages", dependency_count, limits.MAX_DEPENDENCIES),
    ]:
        if value > maximum:
            raise RejectedError(Reason.OVERSIZE, f"its {name} is {value}, the maximum is {maximum}")


def _get_token_message(network: Network, prefix: bytes, suffix: bytes) -> bytes:
    """`prefix` and `suffix` are the package's encoding before and after its token."""
    unsigned_hash = compute_hash(prefix + encode_blob(b"") + suffix)
    return b"coreguard_authorization" + network.id + unsigned_hash
