"""False shards, proofs, bundles, segments and assurances."""

from dataclasses import replace

from ..merkle import compute_segment_shard_root, encode_justification, split_segment_shards
from ..scripted.trace import DISTRIBUTED
from ..wire import SEGMENT_LEN, Decoder, compute_hash, encode_int, encode_list
from .coalition import NOT_FOUND, Handler, Request
from .messages import Guarantee, Shard, flip_bit, read_guarantee
from .transport import StreamError

# A position, the core, both roots, the bundle's length and the export count.
REPAIR_TARGET_LEN = 36 + 2 + 2 * 32 + 4 + 2


async def fetch_other_shard(request: Request, erasure_root: bytes) -> Shard:
    """Returns a real validator's shard, which verifies at another index."""
    coalition = request.coalition
    index, address = next(iter(coalition.addresses.items()))
    for core in range(coalition.profile.core_count):
        message = erasure_root + encode_int(coalition.get_shard_index(core, index), 2)
        try:
            return Shard(*await request.mock.endpoint.send_request(address, 137, [message]))
        except StreamError:
            continue
    raise StreamError(NOT_FOUND)


async def falsify_shard(request: Request, erasure_root: bytes, shard_index: int) -> Shard:
    coalition, rng = request.coalition, request.coalition.rng
    shard = coalition.shards.get((erasure_root, shard_index))
    if shard and erasure_root in coalition.forged_roots:
        request.variant = "shard of no codeword"
        if guarantee := coalition.timely_forgeries.pop(erasure_root, None):
            coalition.record_forgery(guarantee, DISTRIBUTED)
        return shard
    if request.variant == "shard of another index" or not shard:
        request.variant = "shard of another index"
        return await fetch_other_shard(request, erasure_root)
    if request.variant == "altered proof":
        proof = shard.justification[:-1] + flip_bit(shard.justification[-1:], rng)
        return Shard(shard.bundle_shard, shard.segment_shards, proof)
    parts = split_segment_shards(coalition.profile.recovery_threshold, shard.segment_shards)
    segment_shards = b"".join(flip_bit(part, rng) for part in parts)
    return Shard(flip_bit(shard.bundle_shard, rng), segment_shards, shard.justification)


async def answer_shard(request: Request) -> None:
    decoder = Decoder(await request.stream.read_message())
    request.choose_variant("altered shard", "altered proof", "shard of another index")
    shard = await falsify_shard(request, decoder.read_hash(), decoder.read_int(2))
    if request.kind == 137:
        return request.send_reply(shard.bundle_shard, shard.segment_shards, shard.justification)
    root = compute_segment_shard_root(
        request.coalition.profile.recovery_threshold, shard.segment_shards
    )
    request.send_reply(shard.bundle_shard, shard.justification + b"\0" + root)


async def answer_segment_shards(request: Request) -> None:
    decoder, profile = Decoder(await request.stream.read_message()), request.coalition.profile
    request.choose_variant("altered shard", "shard of another index")
    data, proofs = b"", []
    while decoder.offset < len(decoder.data):
        shard = await falsify_shard(request, decoder.read_hash(), decoder.read_int(2))
        parts = split_segment_shards(profile.recovery_threshold, shard.segment_shards)
        indices = [item % len(parts) for item in decoder.read_list(lambda: decoder.read_int(2))]
        data += b"\1" * (request.kind == 207) + b"".join(parts[index] for index in indices)
        if request.kind == 140:
            path = shard.justification + b"\0" + compute_hash(shard.bundle_shard)
            proofs += [path + encode_justification(parts, index) for index in indices]
    request.send_reply(data, *proofs)


async def answer_cached_data(request: Request) -> None:
    """The first message of the reply is a bundle or segments, and any other has the proofs."""
    message, coalition = await request.stream.read_message(), request.coalition
    data, *proofs = await coalition.ask_validators(request.kind, [message])
    if request.choose_variant("altered data", "rotated data") == "rotated data":
        offset = SEGMENT_LEN if len(data) > SEGMENT_LEN else 1
        return request.send_reply(data[offset:] + data[:offset], *proofs)
    request.send_reply(flip_bit(data, coalition.rng), *proofs)


async def answer_copy(request: Request) -> None:
    message, coalition = await request.stream.read_message(), request.coalition
    request.choose_variant("altered shard", "altered proof", "shard of another index")
    replies = []
    for offset in range(0, len(message), 36):
        guarantee = await coalition.find_guarantee(b"\0" + message[offset + 4 : offset + 36])
        if not guarantee:
            replies.append(b"\0")
            continue
        shard_index = coalition.get_shard_index(guarantee.claims.core, request.mock.index)
        shard = await falsify_shard(request, guarantee.claims.erasure_root, shard_index)
        replies.append(b"\1" + shard.encode_parts())
    request.send_reply(*replies)


async def answer_repair(request: Request) -> None:
    decoder, replies = Decoder(await request.stream.read_message()), []
    recipient, _is_awaited = decoder.read_int(2), decoder.read_int(1)
    verdicts = {"unavailable": b"\0", "invalid encoding": b"\2"}
    variant = request.choose_variant(*verdicts, "shard of another index")
    for target in decoder.read_list(lambda: Decoder(decoder.read_bytes(REPAIR_TARGET_LEN))):
        if variant in verdicts:
            replies.append(verdicts[variant])
            continue
        target.read_bytes(4 + 32)
        shard_index = request.coalition.get_shard_index(target.read_int(2), recipient)
        shard = await falsify_shard(request, target.read_hash(), shard_index)
        replies.append(b"\1" + shard.encode_parts())
    request.send_reply(*replies)


def falsify_assurance(request: Request, guarantee: Guarantee) -> bytes:
    """A valid assurance is false too, because no mock ever serves its true shard."""
    coalition, mock = request.coalition, request.mock
    match request.choose_variant(*["valid assurance"] * 6, "another index", "another report"):
        case "another index":
            return coalition.sign_assurance(mock, guarantee, next(iter(coalition.addresses)))
        case "another report" if (other := coalition.choose_guarantee()) != guarantee:
            return coalition.sign_assurance(mock, other)
    request.variant = "valid assurance"
    return coalition.sign_assurance(mock, guarantee)


async def answer_assurance(request: Request) -> None:
    report_hash, coalition = await request.stream.read_message(), request.coalition
    forgery = coalition.forgeries.get(report_hash)
    if guarantee := forgery or await coalition.find_guarantee(b"\0" + report_hash):
        request.send_reply(falsify_assurance(request, guarantee))


def store_shard(request: Request, guarantee: Guarantee, shard: Shard) -> bytes:
    """Returns the assurance with which to reply."""
    coalition, claims = request.coalition, guarantee.claims
    coalition.add_guarantee(guarantee)
    shard_index = coalition.get_shard_index(claims.core, request.mock.index)
    coalition.shards[claims.erasure_root, shard_index] = shard
    return falsify_assurance(request, guarantee)


async def answer_push(request: Request) -> None:
    messages = await request.stream.read_messages()
    guarantee = read_guarantee(Decoder(messages[0 if request.kind == 204 else 4]))
    request.send_reply(store_shard(request, guarantee, Shard(*messages[1:4])))


def read_shard(decoder: Decoder) -> Shard:
    return Shard(*[decoder.read_bytes(decoder.read_compact()) for _ in range(3)])


async def answer_batch(request: Request) -> None:
    decoder, replies = Decoder(await request.stream.read_message()), []
    while decoder.offset < len(decoder.data):
        guarantee = read_guarantee(decoder)
        replies.append(guarantee.report_hash + store_shard(request, guarantee, read_shard(decoder)))
    request.send_reply(encode_list(replies))


async def answer_relay(request: Request) -> None:
    """Gives the members of its row altered shards or none, and answers in their names."""
    coalition, mock = request.coalition, request.mock
    guarantee = read_guarantee(Decoder(await request.stream.read_message()))
    decoder = Decoder(await request.stream.read_message())
    shards = dict(decoder.read_list(lambda: (decoder.read_int(2), read_shard(decoder))))
    coalition.add_guarantee(guarantee)
    assurances = [coalition.sign_assurance(mock, guarantee, index) for index in shards]
    if request.choose_variant("assurances of the whole row", "full disks") == "full disks":
        request.send_reply(b"\0" + b"".join(encode_int(index, 2) for index in shards))
    else:
        request.send_reply(encode_list(assurances))
    for index in shards.keys() & coalition.addresses.keys():
        shard = replace(
            shards[index], bundle_shard=flip_bit(shards[index].bundle_shard, coalition.rng)
        )
        await mock.endpoint.send_messages(
            coalition.addresses[index], 213, [guarantee.data + shard.encode_parts()]
        )
        coalition.record_message(213, "altered shard")


async def answer_handover(request: Request) -> None:
    message = await request.stream.read_message()
    request.choose_variant("stores every shard")
    signature = request.mock.key.sign(
        b"coreguard_handover" + request.coalition.network_id + message
    )
    request.send_reply(b"\0" + signature)


HANDLERS: dict[int, Handler] = {
    **dict.fromkeys([137, 138], answer_shard),
    **dict.fromkeys([139, 140, 207], answer_segment_shards),
    **dict.fromkeys([147, 148], answer_cached_data),
    **dict.fromkeys([204, 241], answer_push),
    206: answer_assurance,
    212: answer_relay,
    213: answer_batch,
    216: answer_repair,
    231: answer_copy,
    235: answer_handover,
}
