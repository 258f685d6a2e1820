"""A builder's key, and the packages that it signs."""

from collections.abc import Sequence
from os import PathLike

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from . import _native
from ._native import Network
from .values import Import, Package, Program

Imports = Sequence[Import | tuple[bytes, int]]


def load_key(path: str | PathLike[str]) -> Ed25519PrivateKey:
    """Derives the Ed25519 key of a `coreguard keygen` file, as in JIP-5."""
    return Ed25519PrivateKey.from_private_bytes(_native.load_secret_key(path))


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
    a segment index. `anchor_slot` defaults to the current slot. Raises `ValueError` if the package
    would exceed a limit. Large `data` without imports is transposed, which halves its shards, if
    `network` lists the program `publish-transposed`.
    """
    return sign_work(network, key, core, data, program, imports, anchor_slot, None)


def sign_work(
    network: Network,
    key: Ed25519PrivateKey,
    core: int,
    data: bytes,
    program: Program | None,
    imports: Imports,
    anchor_slot: int | None,
    package_hash: bytes | None,
) -> Package:
    """As `build_package`. `package_hash` selects the layout of a package that was issued."""
    work = (data, program, [Import(*each) for each in imports])
    encoding, transposed_data = _native.build_package(
        network, key.private_bytes_raw(), core, work, anchor_slot, package_hash
    )
    return Package(core, encoding, transposed_data or (data + program.blob if program else data))
