"""Hashes and integer encodings, as the Gray Paper defines them."""

import hashlib
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

SEGMENT_LEN = 4104
T = TypeVar("T")


def compute_hash(*parts: bytes) -> bytes:
    return hashlib.blake2b(b"".join(parts), digest_size=32).digest()


def parse_hex(text: str) -> bytes:
    return bytes.fromhex(text.removeprefix("0x"))


def format_hex(data: bytes) -> str:
    return "0x" + data.hex()


def encode_int(value: int, byte_count: int) -> bytes:
    return value.to_bytes(byte_count, "little")


def encode_compact(value: int) -> bytes:
    byte_count = max(value.bit_length() - 1, 0) // 7
    prefix = 0x100 - (0x100 >> byte_count) + (value >> 8 * byte_count)
    return bytes([prefix]) + encode_int(value % (1 << 8 * byte_count), byte_count)


def encode_list(items: Iterable[bytes]) -> bytes:
    encodings = list(items)
    return encode_compact(len(encodings)) + b"".join(encodings)


def load_key(path: Path) -> Ed25519PrivateKey:
    seed = parse_hex(path.read_text().strip())
    return Ed25519PrivateKey.from_private_bytes(compute_hash(b"jam_val_key_ed25519", seed))


class Decoder:
    """Reads values from `data`, and raises ValueError past its end."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_bytes(self, byte_count: int) -> bytes:
        start, self.offset = self.offset, self.offset + byte_count
        if self.offset > len(self.data):
            raise ValueError(f"{byte_count} bytes at offset {start} exceed {len(self.data)} bytes")
        return self.data[start : self.offset]

    def read_int(self, byte_count: int) -> int:
        return int.from_bytes(self.read_bytes(byte_count), "little")

    def read_hash(self) -> bytes:
        return self.read_bytes(32)

    def read_compact(self) -> int:
        prefix = self.read_int(1)
        byte_count = 8 - (prefix ^ 0xFF).bit_length()
        high_bits = prefix & (0xFF >> byte_count)
        return self.read_int(byte_count) + (high_bits << (8 * byte_count))

    def read_blob(self) -> bytes:
        return self.read_bytes(self.read_compact())

    def read_list(self, read_item: Callable[[], T]) -> list[T]:
        return [read_item() for _ in range(self.read_compact())]

    def get_bytes_since(self, start: int) -> bytes:
        return self.data[start : self.offset]
