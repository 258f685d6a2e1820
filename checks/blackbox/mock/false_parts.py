"""Bundle parts that overlap, conflict, leave gaps or never end, as a lead and in a chain."""

import asyncio
import random
from contextlib import suppress

from ..wire import SEGMENT_LEN, Decoder, compute_hash, encode_int
from .coalition import Coalition, Handler, Mock, Request
from .guarantor import find_real_guarantors
from .lead import sign_package
from .messages import decode_package, flip_bit
from .transport import StreamError

FALSE_PARTS_REFUSED = "P3 no guarantor signs a bundle with false or missing parts"
PARTS_AGREE = "P1 signatures agree whatever the order of the parts"
TRUE_PARTS_SIGNED = "shares: parts in the documented format are signed"
DIRECT, CHAIN_END = 0, 2
PART_LEN = 3_000
REPLY_TIMEOUT_SECS = 4
ENDLESS_PART_COUNT = 60
# Each of these sends all the true bytes, and each of the others does not.
COMPLETE_VARIANTS = ("in order", "shuffled", "overlapping", "conflicting", "out of range")
INCOMPLETE_VARIANTS = ("altered", "gap beside overlaps", "shifted", "endless")
Part = tuple[int, bytes]


def encode_part(part: Part) -> bytes:
    return encode_int(part[0], 4) + part[1]


def falsify_parts(parts: list[Part], variant: str, rng: random.Random) -> list[Part]:
    """`parts` has at least two. The result is not longer than twice that."""
    parts, index = list(parts), rng.randrange(len(parts) - 1)
    offset, data = parts[index]
    overlap = (offset + 1, data[1:] + parts[index + 1][1][:1])
    match variant:
        case "overlapping":
            parts += [overlap, parts[index]]
        case "conflicting":
            parts.append((offset, flip_bit(data, rng)))
        case "out of range":
            end = parts[-1][0] + len(parts[-1][1])
            parts.append((rng.choice([0, end - 1, end, 2**31, 2**32 - 1]), data))
        case "altered":
            parts[index] = offset, flip_bit(data, rng)
        case "shifted":
            parts[index] = offset + 1, data
        case "gap beside overlaps" | "endless":
            parts[index] = parts[index + 1]
    return parts if variant == "in order" else rng.sample(parts, len(parts))


async def share_parts(coalition: Coalition, mock: Mock) -> None:
    """Each real guarantor gets its own variant, and either all or none get the true bytes."""
    rng, cores = coalition.rng, coalition.find_cores(mock, coalition.get_slot())
    if not cores:
        return
    extrinsic = rng.randbytes(rng.randint(2 * PART_LEN, 8 * SEGMENT_LEN))
    package = sign_package(coalition, None, cores[0], [], extrinsic)
    offsets = range(0, len(extrinsic), PART_LEN)
    parts = [(len(package) + offset, extrinsic[offset:][:PART_LEN]) for offset in offsets]
    variants = rng.choice([COMPLETE_VARIANTS, INCOMPLETE_VARIANTS])

    async def share_variant(address: str, variant: str) -> bytes | None:
        connection = await mock.endpoint.connect_address(address)
        stream = connection.add_stream(connection.quic_connection.get_next_available_stream_id())
        messages = [encode_int(cores[0], 2) + bytes([DIRECT, 0]), package]
        messages += map(encode_part, falsify_parts(parts, variant, rng))
        stream.write_messages(messages, variant != "endless", bytes([244]))
        coalition.record_message(244, f"parts {variant}")
        try:
            for _ in range(ENDLESS_PART_COUNT if variant == "endless" else 0):
                stream.write_messages(messages[-1:], False)
                await asyncio.sleep(0.1)
            reply = await asyncio.wait_for(stream.read_message(), REPLY_TIMEOUT_SECS)
        except (StreamError, TimeoutError, EOFError) as error:
            coalition.record_event(shared_parts=variant, error=repr(error))
            reply = None
        finally:
            stream.close()
        if variants is INCOMPLETE_VARIANTS:
            coalition.record_event(
                name=FALSE_PARTS_REFUSED, is_satisfied=not reply, evidence=variant
            )
        elif reply:
            coalition.record_event(name=TRUE_PARTS_SIGNED, is_satisfied=True, evidence=variant)
        return reply and reply[:32]

    addresses = find_real_guarantors(coalition, cores[0])
    replies = await asyncio.gather(
        *[share_variant(item, rng.choice(variants)) for item in addresses]
    )
    if len(hashes := [item.hex() for item in replies if item]) > 1:
        coalition.record_event(
            name=PARTS_AGREE, is_satisfied=len(set(hashes)) == 1, evidence=hashes
        )


async def forward_false_parts(request: Request) -> None:
    """Gives its co-guarantors false parts of a real bundle, whether or not it is the middle of a
    chain. The end of a chain has no bytes, so its parts are random."""
    coalition, rng = request.coalition, request.coalition.rng
    plan, package = await request.stream.read_message(), await request.stream.read_message()
    parts = [(len(package) + index * PART_LEN, rng.randbytes(PART_LEN)) for index in range(4)]
    if plan[2] != CHAIN_END:
        messages = [await request.stream.read_message() for _ in range(4)]
        parts = [(Decoder(message).read_int(4), message[4:]) for message in messages]
    variant = rng.choice([*COMPLETE_VARIANTS[1:], *INCOMPLETE_VARIANTS[:3]])
    messages = [compute_hash(package), *map(encode_part, falsify_parts(parts, variant, rng))]
    for address in find_real_guarantors(coalition, decode_package(package).claims.core):
        with suppress(StreamError):
            await request.mock.endpoint.send_messages(address, 245, messages)
            coalition.record_message(245, f"parts {variant} on route {plan[2]}")


HANDLERS: dict[int, Handler] = {244: forward_false_parts}
