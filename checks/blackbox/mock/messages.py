"""Encoders and decoders of the packages, reports and shards that the mocks falsify."""

import random
from collections.abc import Iterable
from dataclasses import dataclass, replace

from ..merkle import compute_node, compute_shard_leaf, encode_justification
from ..profiles import Profile
from ..receipts import read_report
from ..refine import read_context
from ..wire import SEGMENT_LEN, Decoder, compute_hash, encode_compact, encode_int, encode_list


@dataclass(frozen=True)
class Claims:
    """The fields of a report that the mocks choose. `context` is encoded."""

    package_hash: bytes
    bundle_len: int
    erasure_root: bytes
    segments_root: bytes
    export_count: int
    context: bytes
    core: int
    authorizer_hash: bytes

    @property
    def anchor_slot(self) -> int:
        return Decoder(self.context[32:]).read_int(4)

    def move_anchor(self, slot: int, core: int) -> "Claims":
        context = self.context[:32] + encode_int(slot, 4) + self.context[36:]
        return replace(self, context=context, core=core)

    def encode_report(self, shard_count: int, output: bytes) -> bytes:
        digest = bytes(4) + compute_hash(b"coreguard/program/publish/1") + compute_hash() + bytes(9)
        digest += encode_compact(len(output)) + output + bytes(4)
        return b"".join(
            [
                *[self.package_hash, encode_int(self.bundle_len, 4), self.erasure_root],
                *[encode_int(shard_count, 2), self.segments_root, encode_int(self.export_count, 2)],
                *[self.context, encode_compact(self.core), self.authorizer_hash, bytes(3)],
                encode_list([digest + encode_compact(self.export_count)]),
            ]
        )


@dataclass(frozen=True)
class Guarantee:
    claims: Claims
    report_hash: bytes
    report: bytes
    data: bytes

    @property
    def position(self) -> bytes:
        return encode_int(self.claims.anchor_slot, 4) + self.report_hash


@dataclass(frozen=True)
class Package:
    claims: Claims
    data: bytes


@dataclass(frozen=True)
class Shard:
    bundle_shard: bytes
    segment_shards: bytes
    justification: bytes

    def encode_parts(self) -> bytes:
        parts = [self.bundle_shard, self.segment_shards, self.justification]
        return b"".join(encode_compact(len(part)) + part for part in parts)


def read_guarantee(decoder: Decoder) -> Guarantee:
    start = decoder.offset
    report_hash = read_report(decoder).report_hash
    report = decoder.get_bytes_since(start)
    decoder.read_int(4)
    decoder.read_list(lambda: decoder.read_bytes(66))
    fields = Decoder(report)
    package_hash, bundle_len, erasure_root = (
        fields.read_hash(),
        fields.read_int(4),
        fields.read_hash(),
    )
    fields.read_int(2)
    claims = Claims(
        *(package_hash, bundle_len, erasure_root, fields.read_hash(), fields.read_int(2)),
        *(read_context(fields), fields.read_compact(), fields.read_hash()),
    )
    return Guarantee(claims, report_hash, report, decoder.get_bytes_since(start))


def decode_package(data: bytes) -> Package:
    """The roots of its claims are zero."""
    decoder = Decoder(data[4:])
    code_hash, context = decoder.read_hash(), read_context(decoder)
    decoder.read_bytes(decoder.read_compact())
    configuration = decoder.read_bytes(decoder.read_compact())
    export_count = 0
    for _ in range(decoder.read_compact()):
        decoder.read_bytes(4 + 32 + 8 + 8)
        export_count += decoder.read_int(2)
        decoder.read_bytes(decoder.read_compact())
        decoder.read_list(lambda: decoder.read_bytes(34))
        decoder.read_list(lambda: decoder.read_bytes(36))
    core, authorizer_hash = (
        Decoder(configuration).read_int(2),
        compute_hash(code_hash, configuration),
    )
    claims = Claims(
        *(compute_hash(data), len(data), bytes(32), bytes(32), export_count),
        *(context, core, authorizer_hash),
    )
    return Package(claims, data)


def encode_positions(positions: Iterable[bytes]) -> bytes:
    ordered = sorted(set(positions), key=lambda item: (Decoder(item).read_int(4), item[4:]))
    return encode_list(ordered)


def flip_bit(data: bytes, rng: random.Random) -> bytes:
    altered = bytearray(data)
    altered[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
    return bytes(altered)


def generate_shards(
    profile: Profile, claims: Claims, rng: random.Random
) -> tuple[bytes, list[Shard]]:
    """Returns an erasure root and random shards that verify against it, but are no codeword."""
    threshold = profile.recovery_threshold
    bundle_shard_len = 2 * -(-claims.bundle_len // (2 * threshold))
    segment_count = claims.export_count + -(-claims.export_count // 64)
    parts = [
        (rng.randbytes(bundle_shard_len), rng.randbytes(segment_count * SEGMENT_LEN // threshold))
        for _ in range(profile.validator_count)
    ]
    leaves = [compute_shard_leaf(threshold, *part) for part in parts]
    shards = [Shard(*part, encode_justification(leaves, index)) for index, part in enumerate(parts)]
    return compute_node(leaves), shards
