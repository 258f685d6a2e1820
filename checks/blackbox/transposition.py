"""The layout of "Transposed files" in docs/protocol.md."""

from .merkle import split_segments
from .wire import SEGMENT_LEN, Decoder, compute_hash

CODE_HASH = compute_hash(b"coreguard/program/publish-transposed/1")
# The client's choices: a payload of three `u32`, no imports, and eight extrinsics.
ITEM_LEN_FROM_CODE_HASH = 32 + 8 + 8 + 2 + (1 + 12) + 1 + (1 + 8 * 36)
MAX_CODE_HASH_OFFSET = 1_000


def find_transposed_package(bundle: bytes) -> bytes | None:
    """Returns the package that `bundle` starts with, if its program is `publish-transposed`."""
    offset = bundle.find(CODE_HASH, 0, MAX_CODE_HASH_OFFSET)
    return bundle[: offset + ITEM_LEN_FROM_CODE_HASH] if offset >= 0 else None


def transpose_file(file: bytes, threshold: int, package_len: int) -> bytes:
    """Returns what follows a package of `package_len` bytes in the bundle of `file`."""
    segments, cell_len = split_segments(file), SEGMENT_LEN // threshold
    prefix = bytes(package_len + package_len % 2)
    rows = (
        prefix + b"".join(segment[start : start + cell_len] for segment in segments)
        for start in range(0, SEGMENT_LEN, cell_len)
    )
    return b"".join(rows)[package_len:]


def gather_file(payload: bytes, extrinsics: bytes) -> bytes:
    """Returns the file that `publish-transposed` exports. Its padding must be zeros."""
    decoder = Decoder(payload)
    file_len, row_count, row_len = (decoder.read_int(4) for _ in range(3))
    cell_len = SEGMENT_LEN // row_count
    run_len = -(-file_len // SEGMENT_LEN) * cell_len
    first = len(extrinsics) - run_len - (row_count - 1) * row_len
    starts = (
        first + row * row_len + column
        for column in range(0, run_len, cell_len)
        for row in range(row_count)
    )
    return b"".join(extrinsics[start : start + cell_len] for start in starts)[:file_len]
