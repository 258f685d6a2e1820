"""Rebuilds a report's bundle from its shards."""

import asyncio
from collections.abc import Iterable

from .codec import encode_int
from .erasure import recover_data_shards
from .errors import InvalidDataError
from .merkle import compute_root_from_bundle_shard
from .peers import Holder, Peers
from .report import Report
from .transport import Connection

# Up to ten siblings and the root of the segment shards, each of at most 65 bytes.
_MAX_JUSTIFICATION_SIZE = 11 * 65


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
