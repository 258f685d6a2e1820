"""Work packages for the `publish` program."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .codec import encode_blob, encode_int, encode_list, split_chunks
from .crypto import compute_hash
from .merkle import SEGMENT_SIZE
from .network import Network

MAX_FILE_SIZE = 3072 * SEGMENT_SIZE
PUBLISH_CODE_HASH = compute_hash(b"coreguard/program/publish/1")
_AUTH_CODE_HASH = compute_hash(b"coreguard/authorizer/builder-key/1")
_MAX_REFINE_GAS = 5_000_000_000
# Guarantors hash extrinsics in parallel, so the largest file uses all 128.
_EXTRINSIC_SIZE = MAX_FILE_SIZE // 128


@dataclass(frozen=True)
class Package:
    """A signed work package. Submitting it again is safe: it has one possible report."""

    core: int
    encoding: bytes = field(repr=False)
    extrinsic_data: bytes = field(repr=False)

    @property
    def hash(self) -> bytes:
        return compute_hash(self.encoding)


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
    if core not in range(network.parameters.core_count):
        raise ValueError(f"core is {core}, expected 0 to {network.parameters.core_count - 1}")
    if anchor_slot is None:
        anchor_slot = network.parameters.get_current_slot()

    item = b"".join(
        [
            encode_int(0, 4),  # Service
            PUBLISH_CODE_HASH,
            encode_int(_MAX_REFINE_GAS, 8),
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
    unsigned_hash = compute_hash(prefix + encode_blob(b"") + suffix)
    token = key.sign(b"coreguard_authorization" + network.id + unsigned_hash)
    return Package(core, prefix + encode_blob(token) + suffix, data)
