"""Rebuilds a report's bundle from its shards, and verifies it."""

import asyncio
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from .codec import Reader, decode_exact, encode_int
from .erasure import recover_data_shards
from .errors import InvalidDataError
from .limits import MAX_BUNDLE_SIZE
from .merkle import MAX_PROOF_LENGTH, SEGMENT_SIZE, Segment, compute_root_from_bundle_shard
from .network import Network, Validator
from .package import PackageHeader, read_bundle_header, read_extrinsics
from .peers import Holder, Peers
from .receipt import Guarantee
from .report import Report
from .transport import Connection

# Up to ten siblings and the root of the segment shards, each of at most 65 bytes.
_MAX_JUSTIFICATION_SIZE = 11 * 65


@dataclass(frozen=True)
class Bundle:
    """A package with its extrinsics and imports, each verified against the package."""

    header: PackageHeader
    extrinsics: tuple[bytes, ...] = field(repr=False)
    imports: tuple[Segment, ...] = field(repr=False)
    encoding: bytes = field(repr=False)

    def get_program_input(self) -> bytes:
        """Returns the extrinsics before the program, if the only work item runs PVM code."""
        match self.header.items:
            case [item] if item.is_pvm:
                return b"".join(self.extrinsics[:-1])
        raise InvalidDataError("the package neither published a file nor ran one PVM program")


def verify_bundle(network: Network, report: Report, encoding: bytes) -> Bundle:
    """Raises `InvalidDataError` unless `encoding` is the bundle of the package of `report`."""

    def read_bundle(reader: Reader) -> Bundle:
        header = read_bundle_header(reader, network, report.package_hash)
        extrinsics, mappings = read_extrinsics(reader, header), dict(report.mappings)
        if mappings.keys() != {each.source for each in header.imports if each.is_by_package}:
            raise InvalidDataError("the report's mappings are not those of the imported packages")
        imports = read_imports(reader, header.resolve_imports(mappings))
        return Bundle(header, extrinsics, imports, encoding)

    return decode_exact(encoding, read_bundle)


def read_imports(reader: Reader, keys: Sequence[tuple[bytes, int]]) -> tuple[Segment, ...]:
    """Reads a bundle's segments and proofs, and verifies each against its root and index."""
    chunks, imports = [reader.read_bytes(SEGMENT_SIZE) for _ in keys], []
    for (root, index), data in zip(keys, chunks, strict=True):
        imports.append(segment := Segment(index, data, reader.read_hashes()))
        segment.verify(root, 1 << min(len(segment.proof), MAX_PROOF_LENGTH))
    return tuple(imports)


async def fetch_bundle(peers: Peers, holders: Iterable[Holder], report: Report) -> bytes:
    """Decodes R proven shards (CE 138). It does not check that all V shards are one encoding."""
    threshold = peers.network.parameters.recovery_threshold
    shard_size = 2 * -(-report.bundle_length // (2 * threshold))

    async def request_shard(connection: Connection, index: int) -> bytes:
        request = report.erasure_root + encode_int(index, 2)
        max_size = shard_size + _MAX_JUSTIFICATION_SIZE
        shard, justification = await connection.send_request(138, [request], 2, max_size)
        root = compute_root_from_bundle_shard(shard, justification, index, report.shard_count)
        if len(shard) != shard_size or root != report.erasure_root:
            raise InvalidDataError(f"bundle shard {index} has a wrong size or a bad proof")
        return shard

    shards = await peers.collect_shards(holders, report.core, request_shard)
    return b"".join(await asyncio.to_thread(recover_data_shards, shards))[: report.bundle_length]


async def fetch_cached_bundle(peers: Peers, guarantee: Guarantee) -> bytes:
    """Reads a signer's cache (CE 147), or else shards, which an uncertified report may lack."""
    report = guarantee.report

    async def request_bundle(connection: Connection, _: Validator) -> bytes:
        [encoding] = await connection.send_request(147, [report.erasure_root], 1, MAX_BUNDLE_SIZE)
        verify_bundle(peers.network, report, encoding)
        return encoding

    async def rebuild_bundle() -> bytes:
        return await fetch_bundle(peers, await peers.fetch_holders(report.anchor_slot), report)

    guarantors = peers.network.get_guarantors(report.core, guarantee.slot)
    signers = [guarantors[index] for index, _ in guarantee.signatures]
    return await peers.query_or_rebuild(signers, request_bundle, rebuild_bundle)
