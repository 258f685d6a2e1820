"""Hashes, key files and signatures."""

from hashlib import blake2b
from os import PathLike
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from ed25519_zebra import ed_verify  # type: ignore[import-untyped]

from .errors import InvalidDataError


def compute_hash(data: bytes) -> bytes:
    """Returns the Blake2b-256 hash of `data`."""
    return blake2b(data, digest_size=32).digest()


def parse_hash(text: str) -> bytes:
    """Parses a hash or public key from `0x` hexadecimal text."""
    value = bytes.fromhex(text.removeprefix("0x"))
    if len(value) != 32:
        raise ValueError(f"expected 32 hexadecimal bytes, got {len(value)}")
    return value


def load_key(path: str | PathLike[str]) -> Ed25519PrivateKey:
    """Derives the Ed25519 key of a `coreguard keygen` file, as in JIP-5."""
    try:
        seed = parse_hash(Path(path).read_text("utf-8-sig").strip())
    except ValueError:
        raise InvalidDataError(f"key file {path} is not 32 hexadecimal bytes") from None
    return Ed25519PrivateKey.from_private_bytes(compute_hash(b"jam_val_key_ed25519" + seed))


def is_valid_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Verifies by ZIP 215. OpenSSL would reject some signatures that validators accept."""
    return bool(ed_verify(signature, message, public_key))
