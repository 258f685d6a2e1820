"""Computes the report of a bundle, as "Check a report" in docs/protocol.md defines it."""

import json
import subprocess
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from .codec import decode_exact, encode_blob, encode_compact, encode_int, encode_list
from .crypto import compute_hash
from .erasure import WORD_TYPE, encode_shards
from .limits import MAX_OUTPUT_SIZE
from .merkle import SEGMENT_SIZE, Segment, build_proof_pages, compute_tree_root, split_segments
from .network import Parameters
from .package import PUBLISH_CODE_HASH, Package, PackageHeader, WorkItem
from .report import Report, WorkError


@dataclass(frozen=True)
class Refinement:
    """What the program of one work item returned, exported and consumed."""

    result: bytes | WorkError
    gas_used: int
    exports: Sequence[bytes] = field(default=(), repr=False)
    """Each is padded with zeros to `SEGMENT_SIZE`."""

    def __post_init__(self) -> None:
        if (size := max(map(len, self.exports), default=0)) > SEGMENT_SIZE:
            raise ValueError(f"an export has {size} bytes, the maximum is {SEGMENT_SIZE}")


def can_refine(header: PackageHeader) -> bool:
    return all(item.code_hash == PUBLISH_CODE_HASH for item in header.items)


def compute_report(
    parameters: Parameters,
    package: Package,
    header: PackageHeader,
    imports: Sequence[Segment],
    mappings: Mapping[bytes, bytes],
    refinements: Sequence[Refinement] | None = None,
    binary: str | Path | None = None,
) -> Report:
    """Without `refinements`, `can_refine(header)` must hold. `binary` computes the roots."""
    if refinements is None:
        refinements = _refine_items(header.items, package.extrinsic_data)
    digests, output_size = [], 0
    exports: list[bytes] = []
    for item, refinement in zip(header.items, refinements, strict=True):
        result = refinement.result
        if isinstance(result, bytes) and output_size + len(result) > MAX_OUTPUT_SIZE:
            result = WorkError.OUTPUT_OVERSIZE
        if isinstance(result, bytes) and len(refinement.exports) != item.export_count:
            result = WorkError.BAD_EXPORTS
        if isinstance(result, bytes):
            output_size += len(result)
            exports += (export.ljust(SEGMENT_SIZE, b"\0") for export in refinement.exports)
        else:
            exports += [bytes(SEGMENT_SIZE)] * item.export_count
        digests.append(_encode_digest(item, result, refinement.gas_used))

    parts = [package.encoding, package.extrinsic_data, *(segment.data for segment in imports)]
    bundle = b"".join([*parts, *(encode_list(segment.proof) for segment in imports)])
    erasure_root, segments_root = compute_roots(parameters, bundle, exports, binary)
    fields = [
        package.hash + encode_int(len(bundle), 4),
        erasure_root + encode_int(parameters.validator_count, 2),
        segments_root + encode_int(len(exports), 2),
        header.context.encode() + encode_compact(header.core) + header.authorizer_hash,
        encode_compact(0) + encode_blob(b""),  # Auth gas and output
        encode_list(key + root for key, root in sorted(mappings.items())),
        encode_list(digests),
    ]
    return decode_exact(b"".join(fields), Report.read)


def compute_roots(
    parameters: Parameters,
    bundle: bytes,
    exports: Sequence[bytes],
    binary: str | Path | None = None,
) -> tuple[bytes, bytes]:
    """Returns the erasure root and the segments root, from `binary` if there is one."""
    if binary is not None:
        return _run_commit(binary, parameters, bundle, exports)
    threshold, shard_count = parameters.recovery_threshold, parameters.validator_count
    words = np.frombuffer(bundle + bytes(-len(bundle) % (2 * threshold)), WORD_TYPE)
    shards = encode_shards(words.reshape(threshold, -1), shard_count)
    bundle_hashes = [compute_hash(shard.tobytes()) for shard in shards]

    segments_root, pages = build_proof_pages(exports)
    shard_size = SEGMENT_SIZE // threshold
    words = np.frombuffer(b"".join([*exports, *pages]), WORD_TYPE)
    rows = words.reshape(-1, threshold, shard_size // 2).swapaxes(0, 1).reshape(threshold, -1)
    leaves = [
        bundle_hash + compute_tree_root(shard.tobytes(), shard_size)
        for bundle_hash, shard in zip(bundle_hashes, encode_shards(rows, shard_count), strict=True)
    ]
    return compute_tree_root(b"".join(leaves), 64), segments_root


def _run_commit(
    binary: str | Path, parameters: Parameters, bundle: bytes, exports: Sequence[bytes]
) -> tuple[bytes, bytes]:
    """Returns the result of `compute_roots` from `coreguard commit`, which holds no GIL."""
    with TemporaryDirectory() as directory:
        command = [str(binary), "commit", "--json", f"--validators={parameters.validator_count}"]
        for name, data in [("bundle", bundle), ("exports", b"".join(exports))]:
            Path(directory, name).write_bytes(data)
            command += [f"--{name}", str(Path(directory, name))]
        roots = json.loads(subprocess.check_output(command))
    return bytes.fromhex(roots["erasure_root"][2:]), bytes.fromhex(roots["segments_root"][2:])


def _refine_items(items: Sequence[WorkItem], extrinsic_data: bytes) -> list[Refinement]:
    """Runs `publish` for each of `items`."""
    refinements, offset = [], 0
    for item in items:
        data = extrinsic_data[offset : offset + item.extrinsic_size]
        offset += len(data)
        segment_count = len(item.imports) + item.export_count
        gas = -(-(len(item.payload) + len(data) + SEGMENT_SIZE * segment_count) // 8)
        refinements.append(
            Refinement(WorkError.OUT_OF_GAS, item.refine_gas)
            if gas > item.refine_gas
            else Refinement(encode_int(len(data), 4), gas, split_segments(data))
        )
    return refinements


def _encode_digest(item: WorkItem, result: bytes | WorkError, gas_used: int) -> bytes:
    counts = (len(item.imports), len(item.extrinsics), item.extrinsic_size, item.export_count)
    fields = [
        encode_int(item.service, 4) + item.code_hash + compute_hash(item.payload),
        encode_int(item.accumulate_gas, 8),
        b"\0" + encode_blob(result) if isinstance(result, bytes) else bytes([result]),
        *map(encode_compact, (gas_used, *counts)),
    ]
    return b"".join(fields)
