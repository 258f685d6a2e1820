"""False lookups, listings, ledger heads, events and claims to hold shards."""

from dataclasses import replace

from ..wire import Decoder, encode_int, encode_list
from .coalition import TRUTH, Coalition, Handler, Request
from .messages import Guarantee, encode_positions, flip_bit

LISTING_PAGE_LEN = 4096
SURVEY_PAGE_LEN = 256
# Far more than the retention window.
FAR_SLOTS = 10_000_000
READ_TAG = b"\6"
# In a CE 226 read, the query follows the tag, the head's position and the wait.
QUERY_OFFSET = 15
# In a header, `closed_end` and then `retained_start`.
CLOSED_END_OFFSET = 88


def repeat_key(coalition: Coalition, original: Guarantee) -> Guarantee | None:
    """Returns a valid guarantee of another report with the package hash or root of `original`."""
    claims, slot = original.claims, coalition.get_slot()
    slots = coalition.rng.sample(range(slot + 1), min(slot, 12))
    if not (groups := coalition.find_colluding_groups([claims.anchor_slot, *slots])):
        return None
    slot, core = groups[0]
    claims = replace(claims.move_anchor(slot, core), bundle_len=1000)
    if coalition.rng.random() < 0.5:
        claims = replace(claims, segments_root=coalition.choose_guarantee().claims.segments_root)
    return coalition.forge_valid_guarantee(claims, slot) if claims.export_count < 64 else None


async def falsify_lookup(request: Request, key: bytes) -> bytes:
    coalition = request.coalition
    guarantee = coalition.forgeries.get(key[1:]) if key[0] == 0 else None
    if guarantee:
        request.variant = "forged report"
    elif request.variant == "denial":
        return b"\1"
    elif request.variant == "guarantee of another key":
        guarantee = coalition.choose_guarantee()
    elif not (original := await coalition.find_guarantee(key)):
        return b"\2"
    elif request.variant == "repeated key":
        guarantee = repeat_key(coalition, original)
    if not guarantee:
        request.variant = "invalid signatures"
        original = coalition.guarantees[key]
        slot = original.claims.anchor_slot
        guarantee = coalition.forge_invalid_guarantee(request.mock, original.claims, slot)
    return b"\0" + encode_list([guarantee.data])


async def answer_lookup(request: Request) -> None:
    message = await request.stream.read_message()
    variants = ["guarantee of another key", "invalid signatures", "repeated key", TRUTH]
    if request.choose_variant(*variants, "denial", "denial") == TRUTH:
        return await request.forward_request(message)
    keys = [message[offset : offset + 33] for offset in range(0, len(message), 33)]
    request.send_reply(*[await falsify_lookup(request, key) for key in keys])


def find_forgeries(coalition: Coalition, slots: range, cores: list[int]) -> list[Guarantee]:
    return [
        item
        for item in list(coalition.forgeries.values())[-200:]
        if item.claims.anchor_slot in slots and (not cores or item.claims.core in cores)
    ]


def invent_page(position: bytes, count: int) -> list[bytes]:
    """Returns the `count` positions that follow `position`, so that paging never ends."""
    number = int.from_bytes(position[4:])
    return [position[:4] + ((number + step) % 2**256).to_bytes(32) for step in range(1, count + 1)]


async def answer_listing(request: Request) -> None:
    message = await request.stream.read_message()
    decoder, coalition = Decoder(message), request.coalition
    slots = range(decoder.read_int(4), decoder.read_int(4))
    cores = [decoder.read_int(2)] if decoder.read_int(1) else []
    start = (
        decoder.read_bytes(36) if decoder.read_int(1) else encode_int(slots.start, 4) + bytes(32)
    )
    positions = []
    match request.choose_variant("empty", "endless pages", "forged reports", "invented", TRUTH):
        case "endless pages":
            positions = invent_page(start, LISTING_PAGE_LEN)
        case "forged reports":
            positions = [item.position for item in find_forgeries(coalition, slots, cores)]
        case "invented":
            positions = invent_page(start, 3)
        case "truth":
            return await request.forward_request(message)
    request.send_reply(b"\1" + encode_positions(positions))


async def answer_survey(request: Request) -> None:
    message = await request.stream.read_message()
    key_hash, start = message[1:33], message[33:]
    positions = []
    match request.choose_variant("empty", "endless pages", "forged reports"):
        case "endless pages":
            positions = invent_page(start, SURVEY_PAGE_LEN)
        case "forged reports":
            positions = [
                item.position
                for item in request.coalition.forgeries.values()
                if key_hash in (item.claims.package_hash, item.claims.segments_root)
            ]
    request.send_reply(encode_positions(positions[:SURVEY_PAGE_LEN]))


async def answer_holdings(request: Request) -> None:
    message = await request.stream.read_message()
    is_held = bytes([request.choose_variant("holds all", "holds none") == "holds all"])
    request.send_reply(
        encode_list([is_held] * (len(message) // 36)) if request.kind == 232 else is_held
    )


async def answer_ledger_read(request: Request) -> None:
    """Mocks take no part in the rounds."""
    message, coalition = await request.stream.read_message(), request.coalition
    if message[:1] != READ_TAG:
        return
    [reply] = await coalition.ask_validators(226, [message])
    first_reply = coalition.first_ledger_replies.setdefault(message[QUERY_OFFSET:], reply)
    variants = ["earlier head", "far future", "flipped bit", "flipped bit in the proof", TRUTH]
    match request.choose_variant(*variants):
        case "earlier head":
            reply = first_reply
        case "far future":
            ends = 2 * encode_int(coalition.get_slot() + FAR_SLOTS, 4)
            reply = reply[:CLOSED_END_OFFSET] + ends + reply[CLOSED_END_OFFSET + len(ends) :]
        case "flipped bit":
            reply = flip_bit(reply, coalition.rng)
        case "flipped bit in the proof":
            reply = reply[:-128] + flip_bit(reply[-128:], coalition.rng)
    request.send_reply(reply)


async def answer_report(request: Request) -> None:
    await request.stream.read_message()
    request.choose_variant("another report")
    request.send_reply(request.coalition.choose_guarantee().report)


async def answer_package(request: Request) -> None:
    message, coalition = await request.stream.read_message(), request.coalition
    if request.choose_variant("another package", "altered anchor") == "altered anchor":
        [data] = await coalition.ask_validators(247, [message])
        return request.send_reply(data[:68] + flip_bit(data[68:69], coalition.rng) + data[69:])
    others = [item.data for key, item in coalition.packages.items() if key != message[:32]]
    if others:
        request.send_reply(others[-1])


HANDLERS: dict[int, Handler] = {
    136: answer_report,
    205: answer_lookup,
    208: answer_listing,
    225: answer_survey,
    226: answer_ledger_read,
    232: answer_holdings,
    247: answer_package,
    251: answer_holdings,
}
