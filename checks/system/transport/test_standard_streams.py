"""The standard streams and their refusals, for a client that shares no code with the node."""

import asyncio
import os
from contextlib import asynccontextmanager

import pytest
from coreguard_7ca1b54f import (
    SEGMENT_SIZE,
    Client,
    Reason,
    RefusedError,
    UnavailableError,
    build_package,
    load_key,
)
from coreguard_7ca1b54f.codec import encode_int, encode_list
from coreguard_7ca1b54f.erasure import recover_data_shards
from coreguard_7ca1b54f.merkle import compute_root_from_bundle_shard, get_segment_shard_count
from coreguard_7ca1b54f.segments import request_segments, request_shards
from coreguard_7ca1b54f.transport import Connection

# 131 exports, which need three proof pages. The last export is partly padding.
PUBLISHED_DATA = os.urandom(130 * SEGMENT_SIZE + 77)

pytestmark = pytest.mark.ci


class Peer:
    """A builder that opens a connection for each request."""

    def __init__(self, cluster):
        self.network = cluster.load_network()
        self.key = load_key(cluster.directory / "builder-0.key")

    def build_package(self, core, data, **options):
        return build_package(self.network, self.key, core, data, **options)

    def get_guarantor_indices(self, core):
        return list(self.network.get_guarantors(core, 0))

    def get_validator(self, index):
        return self.network.records[0].roster.validators[index]

    @asynccontextmanager
    async def connect(self, index):
        connection = await Connection.dial(self.network.id, self.get_validator(index))
        yield connection
        connection.disconnect()

    async def send_request(self, index, kind, messages, reply_count):
        async with self.connect(index) as connection:
            return await connection.send_request(kind, messages, reply_count, 1 << 24)


@pytest.fixture
def peer(cluster):
    # Nine validators give an unbalanced erasure tree. No rotation happens within a test.
    cluster.start(validator_count=9, rotation_slots=600)
    return Peer(cluster)


@pytest.fixture
def package(peer):
    return peer.build_package(1, PUBLISHED_DATA)


@pytest.fixture
def receipt(peer, package):
    async def submit_package():
        async with Client(peer.network) as client:
            return await client.submit_package(package)

    return asyncio.run(submit_package())


async def send_with_retries(peer, index, kind, messages, reply_count):
    """Repeats a request while it is rate limited."""
    async with asyncio.timeout(30):
        while True:
            try:
                return await peer.send_request(index, kind, messages, reply_count)
            except RefusedError as error:
                if error.reason != Reason.RATE_LIMITED:
                    raise
                await asyncio.sleep(error.retry_ms / 1000)


async def get_refusal_reason(peer, index, kind, *messages):
    with pytest.raises(RefusedError) as raised:
        await send_with_retries(peer, index, kind, messages, 0)
    return raised.value.reason


def get_signer_index(receipt):
    return receipt.guarantee.signatures[0][0]


def get_holders(peer, receipt):
    """Returns the validator index and shard index of each assurer."""
    get_shard_index, core = peer.network.parameters.get_shard_index, receipt.report.core
    return [(index, get_shard_index(core, index)) for index, _ in receipt.certificate.assurances]


async def test_package_submission_133_then_watch_201(peer):
    data = os.urandom(10_000)
    package = peer.build_package(0, data)
    messages = [encode_int(0, 2) + package.encoding, data]
    await send_with_retries(peer, peer.get_guarantor_indices(0)[0], 133, messages, 0)
    async with Client(peer.network) as client:
        (await client.wait_for_receipt(package.hash, 0)).report.verify_file(data)


async def test_bundle_submission_146_then_bundle_request_147(peer, receipt):
    async with Client(peer.network) as client:
        segments = await client.fetch_segments(receipt.guarantee, [129, 5])
    imports = [(receipt.report.segments_root, segment.index) for segment in segments]
    package = peer.build_package(2, b"bundle", imports=imports)
    parts = [
        package.encoding,
        package.extrinsic_data,
        b"".join(segment.data for segment in segments),
        b"".join(encode_list(segment.proof) for segment in segments),
    ]
    messages = [encode_int(2, 2) + encode_list([]), *parts]
    await send_with_retries(peer, peer.get_guarantor_indices(2)[0], 146, messages, 0)
    async with Client(peer.network) as client:
        receipt = await client.wait_for_receipt(package.hash, 2)
    request = [receipt.report.erasure_root]
    [bundle] = await peer.send_request(get_signer_index(receipt), 147, request, 1)
    assert bundle == b"".join(parts)
    assert len(bundle) == receipt.report.bundle_length


async def test_report_request_136(peer, receipt):
    for index, _ in get_holders(peer, receipt):
        replies = await peer.send_request(index, 136, [receipt.report.hash], 1)
        assert replies == [receipt.report.encoding]


async def test_bundle_shard_request_138(peer, package, receipt):
    report, shards = receipt.report, {}
    for index, shard_index in get_holders(peer, receipt):
        request = [report.erasure_root + encode_int(shard_index, 2)]
        shard, justification = await peer.send_request(index, 138, request, 2)
        root = compute_root_from_bundle_shard(shard, justification, shard_index, report.shard_count)
        assert root == report.erasure_root
        shards[shard_index] = shard
    bundle = b"".join(recover_data_shards(dict(sorted(shards.items())[-4:])))
    expected = package.encoding + package.extrinsic_data
    assert bundle == expected + bytes(-len(expected) % 8)


async def test_segment_shard_requests_139_and_140(peer, receipt):
    indices = range(get_segment_shard_count(receipt.report.export_count))
    for index, shard_index in get_holders(peer, receipt):
        async with peer.connect(index) as connection:
            arguments = (connection, receipt.report, shard_index, indices, SEGMENT_SIZE // 4)
            verified_shards = await request_shards(*arguments, is_justified=True)
            assert await request_shards(*arguments, is_justified=False) == verified_shards


async def test_segment_request_148(peer, receipt):
    async with peer.connect(get_signer_index(receipt)) as connection:
        last, first = await request_segments(connection, receipt.report, [130, 0])
    assert first.data == PUBLISHED_DATA[:SEGMENT_SIZE]
    assert last.data == PUBLISHED_DATA[-77:].ljust(SEGMENT_SIZE, b"\0")


async def test_submission_refusals(peer):
    guarantor, other = peer.get_guarantor_indices(0)[0], peer.get_guarantor_indices(1)[0]
    package = peer.build_package(0, b"data").encoding
    future_package = peer.build_package(0, b"data", anchor_slot=10_000).encoding
    cases = [
        (Reason.MALFORMED, guarantor, b"\0\0" + package[:-1], b"data"),
        (Reason.OVERSIZE, guarantor, bytes(3 + 200 * 1024), b""),
        (Reason.WRONG_CORE, other, b"\1\0" + package, b"data"),
        (Reason.NOT_ASSIGNED, other, b"\0\0" + package, b"data"),
        (Reason.FUTURE_ANCHOR, guarantor, b"\0\0" + future_package, b"data"),
        (Reason.BAD_EXTRINSIC, guarantor, b"\0\0" + package, b"DATA"),
    ]
    for expected, index, *messages in cases:
        assert await get_refusal_reason(peer, index, 133, *messages) == expected


async def test_read_refusals(peer, receipt):
    [(index, shard_index), *_] = get_holders(peer, receipt)
    shard = receipt.report.erasure_root + encode_int(shard_index, 2)
    cases = [
        (Reason.UNSUPPORTED, 128, bytes(37)),
        *((Reason.FORBIDDEN, kind, shard) for kind in (137, 241, 244, 245, 246)),
        (Reason.NOT_FOUND, 136, bytes(32)),
        (Reason.MALFORMED, 136, bytes(31)),
        (Reason.NOT_FOUND, 138, bytes(34)),
        (Reason.INDEX_OUT_OF_RANGE, 139, shard + encode_list([encode_int(134, 2)])),
        (Reason.NOT_FOUND, 147, bytes(32)),
    ]
    for expected, kind, message in cases:
        assert (kind, await get_refusal_reason(peer, index, kind, message)) == (kind, expected)


async def test_handshake_for_another_network_is_refused(peer):
    with pytest.raises(UnavailableError, match="refused the handshake"):
        await Connection.dial(bytes(32), peer.get_validator(0))
