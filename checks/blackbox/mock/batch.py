"""The datagrams of batch streams, as crates/network/src/batch/wire.rs specifies them."""

import struct
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field

from aioquic.tls import KeySchedule, hkdf_expand_label
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

HEADER_LEN = 12
MAX_BATCH_COUNT = 64
MAX_STREAM_LEN = 512 << 10
MAX_BLOCK_COUNT = 32
DATA, LAST_DATA, ACKNOWLEDGEMENT, QUERY, RESET, STOP = range(6)
CONTROL_FRAME_LENS = {ACKNOWLEDGEMENT: 17, QUERY: 5, RESET: 13, STOP: 13}
BLAKE3_IV = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A)
BLAKE3_PERMUTATION = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
# CHUNK_START, CHUNK_END, ROOT and KEYED_HASH.
BLAKE3_FLAGS = 1 | 2 | 8 | 16


def compute_keyed_blake3(key: bytes, data: bytes) -> bytes:
    """`data` has at most 64 bytes, so this is one compression and needs no further dependency."""
    state = [*struct.unpack("<8I", key), *BLAKE3_IV, 0, 0, len(data), BLAKE3_FLAGS]
    words = list(struct.unpack("<16I", data.ljust(64, b"\0")))
    for _ in range(7):
        for step in range(8):
            a, b, c, d = (4 * row + (step + row * (step // 4)) % 4 for row in range(4))
            for x, y, z, word, bit_count in [
                *[(a, b, d, words[2 * step], 16), (c, d, b, 0, 12)],
                *[(a, b, d, words[2 * step + 1], 8), (c, d, b, 0, 7)],
            ]:
                state[x] = (state[x] + state[y] + word) % 2**32
                mixed = state[z] ^ state[x]
                state[z] = (mixed >> bit_count | mixed << 32 - bit_count) % 2**32
        words = [words[index] for index in BLAKE3_PERMUTATION]
    return struct.pack("<8I", *(state[index] ^ state[index + 8] for index in range(8)))


class Direction:
    """The keys of one sender. `schedule` has the transcript up to the server's Finished."""

    def __init__(self, schedule: KeySchedule, has_dialed: bool) -> None:
        def expand_label(secret: bytes, label: bytes, context: bytes, byte_count: int) -> bytes:
            digest = hashes.Hash(schedule.algorithm)
            digest.update(context)
            return hkdf_expand_label(
                schedule.algorithm, secret, label, digest.finalize(), byte_count
            )

        # RFC 8446, section 7.5.
        secret = schedule.derive_secret(b"exp master")
        secret = expand_label(secret, b"EXPORTER-coreguard-batch", b"", len(secret))
        material = expand_label(secret, b"exporter", bytes([not has_dialed]), 40)
        self.session_id = bytes([material[2] & 0x3F]) + material[3:8]
        self.secret = material[8:]
        self.ciphers: dict[bytes, AESGCM] = {}

    def get_cipher(self, header: bytes) -> AESGCM:
        if (epoch := bytes(2) + header[6:8]) not in self.ciphers:
            self.ciphers[epoch] = AESGCM(compute_keyed_blake3(self.secret, epoch)[:16])
        return self.ciphers[epoch]

    def seal_datagram(self, number: int, index: int, count: int, frames: bytes) -> bytes:
        header = self.session_id + struct.pack(">IBB", number, index, count)
        return header + self.get_cipher(header).encrypt(header, frames, None)

    def open_datagram(self, datagram: bytes) -> bytes | None:
        header = datagram[:HEADER_LEN]
        with suppress(InvalidTag):
            return self.get_cipher(header).decrypt(header, datagram[HEADER_LEN:], None)
        return None


@dataclass(frozen=True)
class DataFrame:
    stream_id: int
    block_index: int
    block_len: int
    offset: int
    content: bytes
    is_last: bool = True

    def encode(self) -> bytes:
        head = struct.pack(">BIB", self.is_last, self.stream_id, self.block_index)
        return head + self.block_len.to_bytes(3) + self.offset.to_bytes(3) + self.content


def decode_data_frame(frame: bytes) -> DataFrame:
    is_last, stream_id, block_index = struct.unpack(">BIB", frame[:6])
    block_len, offset = int.from_bytes(frame[6:9]), int.from_bytes(frame[9:12])
    return DataFrame(stream_id, block_index, block_len, offset, frame[12:], bool(is_last))


def split_frames(data: bytes) -> list[bytes]:
    frames = []
    while data:
        frame_len = CONTROL_FRAME_LENS.get(data[0], len(data))
        frames.append(data[:frame_len])
        data = data[frame_len:]
    return frames


def split_block(
    stream_id: int, block_index: int, block: bytes, content_len: int, is_last: bool = True
) -> list[DataFrame]:
    return [
        DataFrame(stream_id, block_index, len(block), offset, block[offset:][:content_len], is_last)
        for offset in range(0, max(len(block), 1), content_len)
    ]


def encode_acknowledgement(number: int, mask: int, delay_us: int = 0) -> bytes:
    return struct.pack(">BIQI", ACKNOWLEDGEMENT, number, mask, delay_us)


def encode_aborts(stream_id: int, code: int, kinds: Sequence[int] = (RESET, STOP)) -> bytes:
    return b"".join(struct.pack(">BIQ", kind, stream_id, code) for kind in kinds)


@dataclass
class Reassembly:
    """One direction of a stream from a real validator."""

    next_index: int = 0
    is_finished: bool = False
    frames: dict[int, list[DataFrame]] = field(default_factory=dict)

    def add_frame(self, frame: DataFrame) -> bytes:
        """Returns the blocks that are now complete and in order."""
        self.frames.setdefault(frame.block_index, []).append(frame)
        output = b""
        while not self.is_finished and (frames := self.frames.get(self.next_index)):
            block = bytearray()
            for item in sorted(frames, key=lambda item: item.offset):
                if item.offset <= len(block):
                    block += item.content[len(block) - item.offset :]
            if len(block) < frames[0].block_len:
                break
            output += block
            self.next_index, self.is_finished = self.next_index + 1, frames[0].is_last
        return output
