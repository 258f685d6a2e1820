"""Builds work packages for the `publish` program, and checks any package before it is sent."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from . import limits
from .codec import Reader, decode_exact, encode_blob, encode_int, encode_list, split_chunks
from .crypto import compute_hash, is_valid_signature
from .errors import InvalidDataError, Reason, RejectedError
from .merkle import SEGMENT_SIZE
from .network import Network

MAX_FILE_SIZE = limits.MAX_EXPORTS * SEGMENT_SIZE
PUBLISH_CODE_HASH = compute_hash(b"coreguard/program/publish/1")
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


@dataclass(frozen=True)
class PackageHeader:
    """The fields of a package that decide where, when and with which report it is guaranteed."""

    core: int
    context: Context
    authorizer_hash: bytes
    code_hashes: frozenset[bytes]
    export_count: int

    @property
    def anchor_slot(self) -> int:
        return self.context.anchor_slot


@dataclass(frozen=True)
class _Item:
    code_hash: bytes
    export_count: int
    import_count: int
    input_size: int

    @classmethod
    def read(cls, reader: Reader) -> Self:
        reader.read_int(4)  # Service
        code_hash = reader.read_hash()
        reader.read_bytes(8 + 8)  # Gas limits
        export_count, payload = reader.read_int(2), reader.read_blob()
        import_count = len(reader.read_list(lambda _: reader.read_bytes(32 + 2)))
        extrinsics = reader.read_list(lambda _: (reader.read_hash(), reader.read_int(4)))
        data_size = len(payload) + sum(size for _, size in extrinsics)
        input_size = data_size + import_count * limits.IMPORT_SIZE
        return cls(code_hash, export_count, import_count, input_size)


@dataclass(frozen=True)
class _DecodedPackage:
    header: PackageHeader
    items: tuple[_Item, ...]
    has_valid_token: bool

    @classmethod
    def read(cls, reader: Reader, network: Network) -> Self:
        reader.read_int(4)  # Auth code host
        auth_code_hash, context = reader.read_hash(), Context.read(reader)
        prefix = reader.data[: reader.offset]
        token, suffix_start = reader.read_blob(), reader.offset
        configuration, items = reader.read_blob(), reader.read_list(_Item.read)
        message = _get_token_message(network, prefix, reader.data[suffix_start : reader.offset])
        core, key = int.from_bytes(configuration[:2], "little"), configuration[2:]
        has_token = (auth_code_hash, len(key), len(token)) == (_AUTH_CODE_HASH, 32, 64)
        header = PackageHeader(
            core,
            context,
            authorizer_hash=compute_hash(auth_code_hash + configuration),
            code_hashes=frozenset(item.code_hash for item in items),
            export_count=sum(item.export_count for item in items),
        )
        return cls(header, items, has_token and is_valid_signature(key, message, token))


def build_package(
    network: Network,
    key: Ed25519PrivateKey,
    core: int,
    data: bytes,
    *,
    imports: Sequence[tuple[bytes, int]] = (),
    anchor_slot: int | None = None,
) -> Package:
    """Signs a package that publishes `data` as its exports.

    Each of `imports` is a segments root and a segment index. `anchor_slot` defaults to the
    current slot.
    """
    if len(data) > MAX_FILE_SIZE:
        raise ValueError(f"data has {len(data)} bytes, the maximum is {MAX_FILE_SIZE}")
    network.parameters.check_core(core)
    if anchor_slot is None:
        anchor_slot = network.parameters.get_current_slot()

    item = b"".join(
        [
            encode_int(0, 4),  # Service
            PUBLISH_CODE_HASH,
            encode_int(_REFINE_GAS, 8),
            encode_int(0, 8),  # Accumulate gas
            encode_int(-(-len(data) // SEGMENT_SIZE), 2),
            encode_blob(b""),  # Payload
            encode_list(root + encode_int(index, 2) for root, index in imports),
            encode_list(
                compute_hash(extrinsic) + encode_int(len(extrinsic), 4)
                for extrinsic in split_chunks(data, _EXTRINSIC_SIZE)
            ),
        ]
    )
    # Without a chain, the state roots and the lookup anchor are zero.
    context = network.id + encode_int(anchor_slot, 4) + bytes(4 * 32 + 4) + encode_list([])
    configuration = encode_int(core, 2) + key.public_key().public_bytes_raw()
    prefix = encode_int(0, 4) + _AUTH_CODE_HASH + context
    suffix = encode_blob(configuration) + encode_list([item])
    token = key.sign(_get_token_message(network, prefix, suffix))
    return Package(core, prefix + encode_blob(token) + suffix, data)


def verify_package(network: Network, package: Package) -> PackageHeader:
    """Raises `RejectedError` for a defect that `package.encoding` alone proves."""
    try:
        decoded = decode_exact(package.encoding, partial(_DecodedPackage.read, network=network))
    except InvalidDataError as error:
        raise RejectedError(Reason.MALFORMED, str(error)) from error
    header = decoded.header
    _check_size(package, decoded.items)
    if header.context.anchor != network.id:
        raise RejectedError(Reason.WRONG_NETWORK, f"its anchor is 0x{header.context.anchor.hex()}")
    if not decoded.has_valid_token:
        raise RejectedError(Reason.UNAUTHORIZED, "its token does not verify")
    if header.core >= network.parameters.core_count:
        raise RejectedError(Reason.WRONG_CORE, f"core {header.core} does not exist")
    return header


def decode_bundle_header(network: Network, bundle: bytes, package_hash: bytes) -> PackageHeader:
    """Raises `InvalidDataError` unless `bundle` starts with the package of `package_hash`."""
    reader = Reader(bundle[: limits.MAX_PACKAGE_SIZE])
    header = _DecodedPackage.read(reader, network).header
    if compute_hash(bundle[: reader.offset]) != package_hash:
        raise InvalidDataError(f"bundle does not start with package 0x{package_hash.hex()}")
    return header


def _check_size(package: Package, items: Sequence[_Item]) -> None:
    for name, value, maximum in [
        ("encoded size", len(package.encoding), limits.MAX_PACKAGE_SIZE),
        ("import count", sum(item.import_count for item in items), limits.MAX_IMPORTS),
        ("input size", sum(item.input_size for item in items), limits.MAX_INPUT_SIZE),
    ]:
        if value > maximum:
            raise RejectedError(Reason.OVERSIZE, f"its {name} is {value}, the maximum is {maximum}")


def _get_token_message(network: Network, prefix: bytes, suffix: bytes) -> bytes:
    """`prefix` and `suffix` are the package's encoding before and after its token."""
    unsigned_hash = compute_hash(prefix + encode_blob(b"") + suffix)
    return b"coreguard_authorization" + network.id + unsigned_hash
