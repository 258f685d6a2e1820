"""Batch datagrams that are sealed correctly, and are unusual, false or malformed."""

import asyncio
import random
import struct
from contextlib import suppress
from dataclasses import replace

from aioquic.tls import Epoch
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ..scripted.trace import DISTRIBUTED
from . import batch
from .batch import DataFrame
from .batch_transport import CONTENT_LEN, BatchConnection, BatchServer, BatchStream
from .coalition import Coalition, Mock
from .lead import find_template
from .messages import Shard, flip_bit
from .transport import Endpoint, Stream, StreamError, encode_messages

ANSWERED = "batches: a request in the documented format is answered"
INCOMPLETE_IGNORED = "batches: a request with a gap is not answered"
OUTSIDER_REFUSED = "batches: a stream of another peer is not answered"
ASSURED_IS_EXACT = "P2 a shard that was assured over batches is exact"
SURVIVES_TLS = "TLS: a key update or a ticket keeps the connection"
REPLY_TIMEOUT_SECS = 8
KEY_COUNT = 100
MAX_U24, MAX_U32, MAX_U64 = 2**24 - 1, 2**32 - 1, 2**64 - 1
MALFORMED_VARIANTS = (
    *["false data fields", "false batch headers", "false acknowledgements", "truncated frames"],
    *["random frames", "too many streams", "endless stream", "aborts of any stream"],
)


async def connect_validator(coalition: Coalition, endpoint: Endpoint) -> BatchConnection:
    """A request over QUIC first shows that the validator is up."""
    address = coalition.rng.choice(list(coalition.addresses.values()))
    await endpoint.send_request(address, 209, [])
    connection = await endpoint.connect_address(address)
    assert isinstance(connection, BatchConnection)
    return connection


async def read_reply(stream: BatchStream) -> list[bytes] | None:
    try:
        return await asyncio.wait_for(stream.read_messages(), REPLY_TIMEOUT_SECS)
    except (StreamError, TimeoutError):
        return None
    finally:
        stream.close()


def generate_lookup(rng: random.Random) -> bytes:
    """Returns a CE 205 stream. It is valid with zeros in place of any bytes of its keys."""
    return bytes([205]) + encode_messages(
        [b"".join(b"\0" + rng.randbytes(32) for _ in range(KEY_COUNT))]
    )


async def send_unusual_request(coalition: Coalition, mock: Mock) -> None:
    """Only the variants without a gap may be answered."""
    connection, rng = await connect_validator(coalition, mock.endpoint), coalition.rng
    stream, request = connection.add_batch_stream(), generate_lookup(rng)
    frames = batch.split_block(stream.stream_id, 0, request, 200)
    variant = rng.choice(
        ["in order", "shuffled", "overlapping", "32 blocks", "gap", "gap beside overlaps"]
    )
    if variant == "32 blocks":
        block_len = -(-len(request) // batch.MAX_BLOCK_COUNT)
        blocks = [request[offset:][:block_len] for offset in range(0, len(request), block_len)]
        frames = [
            DataFrame(stream.stream_id, index, len(block), 0, block, block is blocks[-1])
            for index, block in enumerate(blocks)
        ]
    elif variant.startswith("gap"):
        del frames[rng.randrange(3, len(frames))]
    if "overlap" in variant:
        frames += [frames[1], replace(frames[0], offset=100, content=request[100:500])]
    if variant != "in order":
        rng.shuffle(frames)
    for frame in frames:
        connection.send_frames([frame])
    reply = await read_reply(stream)
    coalition.record_message(205, f"batches {variant}")
    evidence = f"{variant} to {connection.peer_address}: {reply and len(reply)} messages, "
    evidence += repr(stream.reader.exception())
    if not reply and connection.is_closed_locally():
        return
    if variant.startswith("gap"):
        coalition.record_event(name=INCOMPLETE_IGNORED, is_satisfied=not reply, evidence=evidence)
    else:
        coalition.record_event(
            name=ANSWERED, is_satisfied=len(reply or []) == KEY_COUNT, evidence=evidence
        )


async def send_as_outsider(coalition: Coalition, _: Mock) -> None:
    key, alpn = Ed25519PrivateKey.generate(), f"{coalition.alpn}/batch"
    endpoint = Endpoint(key, alpn, Stream.close, BatchConnection, BatchServer)
    connection = await connect_validator(coalition, endpoint)
    stream = connection.add_batch_stream()
    connection.send_frames(batch.split_block(stream.stream_id, 0, bytes([209]), CONTENT_LEN))
    reply = await read_reply(stream)
    connection.close_socket()
    coalition.record_event(name=OUTSIDER_REFUSED, is_satisfied=not reply, evidence=repr(reply))


async def push_conflicting_shard(coalition: Coalition, mock: Mock) -> None:
    """Pushes a shard of a valid guarantee, with altered copies of some datagrams before or after
    the true ones. A validator that assures it must then serve the true shard."""
    slot, rng = coalition.get_slot(), coalition.rng
    groups = coalition.find_colluding_groups([slot])
    if not groups or mock not in coalition.find_members(groups[0][1], slot):
        return
    connection = await connect_validator(coalition, mock.endpoint)
    address = "{}:{}".format(*connection.peer_address)
    [validator_index] = [index for index, item in coalition.addresses.items() if item == address]
    claims = replace(find_template(coalition), package_hash=rng.randbytes(32), bundle_len=80_000)
    claims = replace(claims.move_anchor(*groups[0]), segments_root=rng.randbytes(32))
    guarantee = coalition.forge_valid_guarantee(claims, slot)
    coalition.record_forgery(guarantee, DISTRIBUTED)
    root = guarantee.claims.erasure_root
    shard_index = coalition.get_shard_index(claims.core, validator_index)
    shard, stream = coalition.shards[root, shard_index], connection.add_batch_stream()
    messages = [guarantee.data, shard.bundle_shard, shard.segment_shards, shard.justification]
    request = bytes([204]) + encode_messages(messages)
    frames = batch.split_block(stream.stream_id, 0, request, CONTENT_LEN)
    altered = [replace(item, content=flip_bit(item.content, rng)) for item in frames[2:12]]
    variant = rng.choice(["before", "between", "after"])
    position = {"before": 0, "between": len(frames) - 1, "after": len(frames)}[variant]
    for part in frames[:position], altered, frames[position:]:
        connection.send_frames(part)
    reply = await read_reply(stream)
    coalition.record_message(204, f"batches with conflicting data {variant}")
    if reply:
        connection.send_frames(altered)
        parts = await mock.endpoint.send_request(
            address, 137, [root + shard_index.to_bytes(2, "little")]
        )
        is_exact = Shard(*parts) == shard
        coalition.record_event(name=ASSURED_IS_EXACT, is_satisfied=is_exact, evidence=variant)


def falsify_frame(frame: DataFrame, rng: random.Random) -> DataFrame:
    lens = [0, 1, frame.block_len - 1, frame.block_len + 1, batch.MAX_STREAM_LEN, MAX_U24]
    return rng.choice(
        [
            replace(frame, block_len=rng.choice(lens)),
            replace(frame, offset=rng.choice(lens)),
            replace(frame, block_index=rng.choice([1, 31, 32, 255])),
            replace(frame, is_last=not frame.is_last),
            replace(frame, content=b""),
            replace(frame, stream_id=frame.stream_id ^ rng.choice([1, 2, 3, 2**31, MAX_U32 - 3])),
        ]
    )


async def send_malformed_datagrams(coalition: Coalition, mock: Mock) -> None:
    """They have a connection of their own, which the validator may close."""
    rng, variant = coalition.rng, coalition.rng.choice(MALFORMED_VARIANTS)
    endpoint = mock.endpoint.clone()
    connection = await connect_validator(coalition, endpoint)
    numbers, stream_id = connection.batch_numbers, next(connection.stream_ids)
    for step in range(40):
        frames = batch.split_block(stream_id, 0, generate_lookup(rng), CONTENT_LEN)
        match variant:
            case "false data fields":
                frames.insert(rng.randrange(4), falsify_frame(rng.choice(frames), rng))
                connection.send_frames(frames[: rng.choice([4, 5])])
            case "false batch headers":
                number = rng.choice([next(numbers), 0, 65_536, rng.getrandbits(32), MAX_U32])
                for frame in frames:
                    index, count = rng.choices([0, 1, 2, 63, 64, 65, 255], k=2)
                    connection.send_datagram(number, index, count, frame.encode())
            case "false acknowledgements":
                connection.send_frames(frames)
                await asyncio.sleep(0.002)
                for number in *range(step, 3 * step + 4), MAX_U32:
                    mask = rng.choice([0, MAX_U64, rng.getrandbits(64)])
                    data = batch.encode_acknowledgement(number, mask, rng.choice([0, MAX_U32]))
                    connection.send_batch([data + struct.pack(">BI", batch.QUERY, number)])
            case "truncated frames":
                choices = [frames[0].encode(), batch.encode_aborts(stream_id, 0), bytes([2] * 17)]
                connection.send_batch([rng.choice(choices)[: rng.randrange(17)]])
            case "random frames":
                connection.send_batch(
                    [bytes([rng.randrange(8)]) + rng.randbytes(rng.randrange(60))]
                )
            case "too many streams":
                for index in range(8):
                    stream_id = next(connection.stream_ids)
                    frame = DataFrame(stream_id, 0, batch.MAX_STREAM_LEN, 0, bytes([204 + index]))
                    connection.send_frames([frame])
            case "endless stream":
                block = b"\xcd\x00\x80\0\0" * (step == 0) + bytes(rng.choice([1, 30_000]))
                connection.send_frames(batch.split_block(2, step, block, CONTENT_LEN, False))
            case _:
                connection.send_frames(frames[: rng.randint(1, 4)])
                subject = rng.choice([stream_id, stream_id + 1, rng.randrange(400), MAX_U32])
                connection.send_batch(
                    [batch.encode_aborts(subject, rng.choice([0, 2**62, MAX_U64]))]
                )
        stream_id = next(connection.stream_ids)
        await asyncio.sleep(0.01)
    coalition.record_message(205, f"batches with {variant}")
    await coalition.sleep_slots(2)
    connection.close_socket()


async def confirm_key_phase(connection: BatchConnection) -> None:
    """Waits until a packet with the current keys is acknowledged, as RFC 9001 requires before an
    update. aioquic does not, and could otherwise skip the phase that the peer has just begun."""
    keys, secret = connection.quic_connection._cryptos[Epoch.ONE_RTT].send, None
    # The request that follows shows whether the connection has failed.
    with suppress(ConnectionError, TimeoutError):
        while keys.secret not in (secret, None):
            secret = keys.secret
            await asyncio.wait_for(connection.ping(), REPLY_TIMEOUT_SECS)


async def send_late_tls_messages(coalition: Coalition, mock: Mock) -> None:
    """Updates the keys of a connection, as any QUIC peer may after the handshake. If the validator
    has dialed, it also gets a session ticket."""
    connections = [
        item
        for item in BatchConnection.sessions.values()
        if item.accept_stream is mock.endpoint.accept_stream
        and not (item.is_from_client or item.quic_connection.is_closing() or item.has_updated_keys)
        and item.batch_streams
    ]
    dialed = [item for item in connections if not item.quic_connection.configuration.is_client]
    if not connections:
        return
    connection = coalition.rng.choice(dialed or connections)
    quic, connection.has_updated_keys = connection.quic_connection, True
    await confirm_key_phase(connection)
    if quic.is_closing():
        return
    if dialed:
        body = struct.pack(">IIBH", 3_600, 0, 0, 16) + coalition.rng.randbytes(16) + bytes(2)
        quic._crypto_streams[Epoch.ONE_RTT].sender.write(b"\4" + len(body).to_bytes(3) + body)
    quic.request_key_update()
    stream = connection.open_stream(209, [])
    try:
        reply = await asyncio.wait_for(stream.read_messages(), REPLY_TIMEOUT_SECS)
    except (StreamError, TimeoutError):
        reply = []
    finally:
        stream.close()
    variant = "session ticket" if dialed else "key update"
    evidence = f"{variant}: {quic._close_event}"
    # Either side may close one of several connections between them, but without an error.
    if reply or not quic._close_event or quic._close_event.frame_type is not None:
        coalition.record_message(209, variant)
        coalition.record_event(name=SURVIVES_TLS, is_satisfied=bool(reply), evidence=evidence)


SENDERS = (
    send_late_tls_messages,
    send_unusual_request,
    send_as_outsider,
    push_conflicting_shard,
    send_malformed_datagrams,
)
