"""Hashes, Merkle trees and integer encodings, as the Gray Paper defines them."""

import hashlib
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

SEGMENT_LEN = 4104
ZERO_HASH = bytes(32)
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


def encode_list(items: Sequence[bytes]) -> bytes:
    return encode_compact(len(items)) + b"".join(items)


def load_key(path: Path) -> Ed25519PrivateKey:
    seed = parse_hex(path.read_text().strip())
    return Ed25519PrivateKey.from_private_bytes(compute_hash(b"jam_val_key_ed25519", seed))


def split_segments(content: bytes) -> list[bytes]:
    """Returns the exports of the `publish` program for a file."""
    offsets = range(0, len(content), SEGMENT_LEN)
    return [content[offset : offset + SEGMENT_LEN].ljust(SEGMENT_LEN, b"\0") for offset in offsets]


def build_tree(segments: list[bytes]) -> list[list[bytes]]:
    """Returns the levels of the constant-depth Merkle tree, leaves first."""
    leaf_count = 1 << max(len(segments) - 1, 0).bit_length()
    level = [compute_hash(b"leaf", segment) for segment in segments]
    levels = [level + [ZERO_HASH] * (leaf_count - len(level))]
    while len(level := levels[-1]) > 1:
        pairs = zip(level[::2], level[1::2], strict=True)
        levels.append([compute_hash(b"node", left, right) for left, right in pairs])
    return levels


def encode_proof(levels: list[list[bytes]], index: int) -> bytes:
    """Returns the proof of leaf `index` as a bundle holds it: a count, then siblings top down."""
    siblings = [level[(index >> height) ^ 1] for height, level in enumerate(levels[:-1])]
    return bytes([len(siblings)]) + b"".join(reversed(siblings))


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

    def read_list(self, read_item: Callable[[], T]) -> list[T]:
        return [read_item() for _ in range(self.read_compact())]

    def get_bytes_since(self, start: int) -> bytes:
        return self.data[start : self.offset]
