"""Reads proven segments from a signer, or rebuilds them from shards."""

import asyncio
from collections.abc import Mapping, Sequence
from contextlib import suppress

from .codec import decode_exact, encode_int, encode_list, split_chunks
from .erasure import recover_data_shards
from .errors import InvalidDataError
from .merkle import (
    SEGMENT_SIZE,
    SEGMENTS_PER_PAGE,
    Segment,
    compute_root_from_segment_shard,
    decode_proof_page,
)
from .peers import Peers
from .receipt import Guarantee
from .report import Report
from .transport import Connection

# A tree has at most 12 levels, and a path in an unbalanced one has up to two unhashed leaves.
_MAX_PROOF_SIZE = 1 + 12 * 32
_MAX_JUSTIFICATION_HASHES_SIZE = 2 * (12 * 33 + 65)


async def fetch_segments(
    peers: Peers, guarantee: Guarantee, indices: Sequence[int], *, from_shards: bool = False
) -> list[Segment]:
    report = guarantee.report
    if invalid_indices := [i for i in indices if i not in range(report.export_count)]:
        raise ValueError(f"indices {invalid_indices} are outside {report.export_count} exports")
    await peers.verify_guarantee(guarantee, report.package_hash)
    if not indices:
        return []

    async def rebuild_from_shards() -> list[Segment]:
        with suppress(InvalidDataError):
            return await _fetch_from_shards(peers, guarantee, indices, is_justified=False)
        # Some shard was wrong. Justifications identify it.
        return await _fetch_from_shards(peers, guarantee, indices, is_justified=True)

    if from_shards:
        return await rebuild_from_shards()
    guarantors = peers.network.get_guarantors(report.core, guarantee.slot)
    return await peers.query_or_rebuild(
        [guarantors[index] for index, _ in guarantee.signatures],
        lambda connection, _: request_segments(connection, report, indices),
        rebuild_from_shards,
    )


async def request_segments(
    connection: Connection, report: Report, indices: Sequence[int]
) -> list[Segment]:
    """Returns verified segments from a signer's cache (CE 148)."""
    request = report.segments_root + _encode_indices(indices)
    max_size = len(indices) * (SEGMENT_SIZE + _MAX_PROOF_SIZE)
    data, encoded_proofs = await connection.send_request(148, [request], 2, max_size)
    proofs = decode_exact(encoded_proofs, lambda reader: [reader.read_hashes() for _ in indices])
    chunks = _split_exact(data, len(indices), SEGMENT_SIZE)
    return _verify_segments(report, list(map(Segment, indices, chunks, proofs)))


def add_page_indices(report: Report, indices: Sequence[int]) -> list[int]:
    """Returns `indices` and the indices of their proof pages, ascending and unique."""
    return sorted({*indices, *(_get_page_index(report, index) for index in indices)})


async def request_shards(
    connection: Connection,
    report: Report,
    shard_index: int,
    indices: Sequence[int],
    shard_size: int,
    *,
    is_justified: bool,
) -> bytes:
    """Returns concatenated segment shards: verified (CE 140) if `is_justified`, else CE 139."""
    request = report.erasure_root + encode_int(shard_index, 2) + _encode_indices(indices)
    kind, reply_count, max_size = 139, 1, len(indices) * shard_size
    if is_justified:
        kind, reply_count = 140, 1 + len(indices)
        max_size += len(indices) * (2 * shard_size + _MAX_JUSTIFICATION_HASHES_SIZE)
    data, *justifications = await connection.send_request(kind, [request], reply_count, max_size)
    shards = _split_exact(data, len(indices), shard_size)
    for justification, shard, index in zip(justifications, shards, indices, strict=is_justified):
        root = compute_root_from_segment_shard(
            shard, justification, shard_index, report.shard_count, index, report.export_count
        )
        if root != report.erasure_root:
            raise InvalidDataError(f"shard {shard_index} of segment {index} has a bad proof")
    return data


def rebuild_segments(
    report: Report, indices: Sequence[int], shards: Mapping[int, bytes]
) -> list[Segment]:
    """Returns verified segments, given R validators' `shards` of `add_page_indices(indices)`."""
    shard_size = SEGMENT_SIZE // len(shards)
    rows = [split_chunks(shard, shard_size) for shard in recover_data_shards(shards)]
    columns = map(b"".join, zip(*rows, strict=True))
    data = dict(zip(add_page_indices(report, indices), columns, strict=True))
    proofs = {
        index: decode_proof_page(page, report.export_count)
        for index, page in data.items()
        if index >= report.export_count
    }
    segments = [
        Segment(
            index, data[index], proofs[_get_page_index(report, index)][index % SEGMENTS_PER_PAGE]
        )
        for index in indices
    ]
    return _verify_segments(report, segments)


async def _fetch_from_shards(
    peers: Peers, guarantee: Guarantee, indices: Sequence[int], *, is_justified: bool
) -> list[Segment]:
    report = guarantee.report
    shard_size = SEGMENT_SIZE // peers.network.parameters.recovery_threshold
    coded_indices = add_page_indices(report, indices)

    async def request_shard(connection: Connection, index: int) -> bytes:
        return await request_shards(
            connection, report, index, coded_indices, shard_size, is_justified=is_justified
        )

    holders = await peers.fetch_holders(report.anchor_slot)
    shards = await peers.collect_shards(holders, report.core, request_shard)
    return await asyncio.to_thread(rebuild_segments, report, indices, shards)


def _get_page_index(report: Report, index: int) -> int:
    return report.export_count + index // SEGMENTS_PER_PAGE


def _encode_indices(indices: Sequence[int]) -> bytes:
    return encode_list(encode_int(index, 2) for index in indices)


def _split_exact(data: bytes, count: int, size: int) -> list[bytes]:
    if len(data) != count * size:
        raise InvalidDataError(f"reply has {len(data)} bytes, expected {count} x {size}")
    return split_chunks(data, size)


def _verify_segments(report: Report, segments: list[Segment]) -> list[Segment]:
    for segment in segments:
        segment.verify(report.segments_root, report.export_count)
    return segments
