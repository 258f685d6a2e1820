"""The Gray Paper's serialization codec."""

from collections.abc import Callable, Iterable
from itertools import pairwise
from typing import TypeVar

from .errors import InvalidDataError

T = TypeVar("T")


def encode_int(value: int, size: int) -> bytes:
    """Encodes `value` as a little-endian integer of `size` bytes."""
    if not 0 <= value < 1 << 8 * size:
        raise ValueError(f"{value} is outside the range of a u{8 * size}")
    return value.to_bytes(size, "little")


def encode_compact(value: int) -> bytes:
    """Encodes `value` as a variable-length natural."""
    for size in range(8):
        if value < 1 << 7 * (size + 1):
            high, low = divmod(value, 1 << 8 * size)
            return bytes([256 - (256 >> size) + high]) + encode_int(low, size)
    return b"\xff" + encode_int(value, 8)


def encode_blob(data: bytes) -> bytes:
    """Encodes `len++[u8]`."""
    return encode_compact(len(data)) + data


def encode_list(encoded_items: Iterable[bytes]) -> bytes:
    """Encodes `len++[T]`."""
    items = list(encoded_items)
    return encode_compact(len(items)) + b"".join(items)


def encode_option(encoded_item: bytes | None) -> bytes:
    """Encodes `Option<T>`."""
    return b"\0" if encoded_item is None else b"\1" + encoded_item


def split_chunks(data: bytes, size: int) -> list[bytes]:
    """Splits `data` into chunks of `size` bytes. The last may be shorter."""
    return [data[start : start + size] for start in range(0, len(data), size)]


class Reader:
    """A cursor over untrusted bytes. Truncated or non-canonical input is `InvalidDataError`."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_bytes(self, size: int) -> bytes:
        start, self.offset = self.offset, self.offset + size
        if self.offset > len(self.data):
            raise InvalidDataError(f"expected {size} bytes at offset {start} of {len(self.data)}")
        return self.data[start : self.offset]

    def read_hash(self) -> bytes:
        return self.read_bytes(32)

    def read_int(self, size: int) -> int:
        return int.from_bytes(self.read_bytes(size), "little")

    def read_tag(self, variant_count: int) -> int:
        tag = self.read_int(1)
        if tag >= variant_count:
            raise InvalidDataError(f"unknown discriminator {tag} at offset {self.offset - 1}")
        return tag

    def read_compact(self) -> int:
        start = self.offset
        prefix = self.read_int(1)
        size = 8 - (prefix ^ 0xFF).bit_length()
        value = (prefix & 0xFF >> size) << 8 * size | self.read_int(size)
        if encode_compact(value) != self.data[start : self.offset]:
            raise InvalidDataError(f"non-canonical natural {value} at offset {start}")
        return value

    def read_blob(self) -> bytes:
        return self.read_bytes(self.read_compact())

    def read_list(self, read_item: Callable[["Reader"], T]) -> tuple[T, ...]:
        return tuple(read_item(self) for _ in range(self.read_compact()))

    def read_hashes(self) -> tuple[bytes, ...]:
        return self.read_list(Reader.read_hash)

    def read_sorted_keys(self, value_size: int) -> tuple[bytes, ...]:
        """Returns the keys of a map from hashes to values of `value_size` bytes."""
        keys = self.read_list(lambda _: self.read_bytes(32 + value_size)[:32])
        if any(left >= right for left, right in pairwise(keys)):
            raise InvalidDataError(f"keys before offset {self.offset} are not strictly ascending")
        return keys

    def read_option(self, read_item: Callable[["Reader"], T]) -> T | None:
        return read_item(self) if self.read_tag(2) else None


def decode_exact(data: bytes, read_value: Callable[[Reader], T]) -> T:
    """Decodes `data` with `read_value`, which must consume all of it."""
    reader = Reader(data)
    value = read_value(reader)
    if reader.offset != len(data):
        raise InvalidDataError(f"{len(data) - reader.offset} trailing bytes of {len(data)}")
    return value
