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
    would exceed a limit.
    """
    work = (data, program, [Import(*each) for each in imports])
    encoding = _native.build_package(network, key.private_bytes_raw(), core, work, anchor_slot)
    return Package(core, encoding, data + program.blob if program else data)
