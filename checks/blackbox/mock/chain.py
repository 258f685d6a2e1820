"""False times, statuses, schedule records and addresses."""

import time

from ..records import SignedRecord, encode_record_list, sign_record
from ..wire import Decoder, encode_compact, encode_int, encode_list
from .coalition import TRUTH, Coalition, Handler, Mock, Request

YEAR_MS = 365 * 86_400_000
OFFSETS_MS = {"a year ahead": YEAR_MS, "20 s ahead": 20_000, "a year behind": -YEAR_MS}
MAX_U32 = encode_int(2**32 - 1, 4)


async def answer_time(request: Request) -> None:
    variant = request.choose_variant(*OFFSETS_MS, "floor a year ahead", "genesis", *[TRUTH] * 5)
    time_ms = floor_ms = int(time.time() * 1e3) + OFFSETS_MS.get(variant, 0)
    if variant == "genesis":
        time_ms = floor_ms = int(request.coalition.genesis_time * 1e3) + 2_000
    floor_ms += YEAR_MS if variant == "floor a year ahead" else 0
    request.send_reply(encode_int(time_ms, 8) + encode_int(floor_ms, 8))


async def answer_status(request: Request) -> None:
    coalition = request.coalition
    variant = request.choose_variant(
        *OFFSETS_MS, "endless schedule", "ended schedule", TRUTH, TRUTH
    )
    time_ms = int(time.time() * 1e3) + OFFSETS_MS.get(variant, 0)
    end_epoch = encode_int(coalition.records[-1].epochs.stop, 4)
    end_epoch = {"endless schedule": MAX_U32, "ended schedule": encode_int(1, 4)}.get(
        variant, end_epoch
    )
    request.send_reply(encode_int(time_ms, 8) + end_epoch + b"\1" + bytes(4) + bytes(4))


async def answer_custody(request: Request) -> None:
    request.choose_variant("complete")
    request.send_reply(MAX_U32 + bytes(4 + 8 + 8 + 1))


async def answer_may_stop(request: Request) -> None:
    request.variant = TRUTH
    request.send_reply(b"\0")


def forge_record(coalition: Coalition, mock: Mock, epoch: int) -> SignedRecord:
    """Returns a record that `mock` has signed, and that makes it the authority."""
    epochs = next(
        (item.epochs for item in coalition.records if epoch in item.epochs), range(epoch, epoch + 2)
    )
    return sign_record(coalition.network_id, mock.key, epochs, coalition.first_roster, mock.key)


async def answer_schedule(request: Request) -> None:
    message, coalition = await request.stream.read_message(), request.coalition
    is_range, epoch = request.kind == 233, Decoder(message[-8:]).read_int(4)
    variants = ["no records", "signed by a validator", "altered seed", "other epochs", TRUTH]
    match request.choose_variant(*variants):
        case "no records":
            request.send_reply(b"" if is_range else b"\0")
        case "signed by a validator" if is_range:
            record = forge_record(coalition, request.mock, epoch)
            request.send_reply(record.encode_delta(coalition.first_roster))
        case "signed by a validator":
            request.send_reply(encode_record_list([forge_record(coalition, request.mock, epoch)]))
        case "altered seed":
            [data] = await coalition.ask_validators(request.kind, [message])
            if len(data) > 20:
                request.send_reply(data[:19] + bytes([data[19] ^ 1]) + data[20:])
        case "other epochs":
            # The records are genuine. A range omits the handovers that precede it.
            other = encode_int(coalition.rng.randint(0, epoch + 2), 4)
            message = other + other + message[8:] if is_range else other
            request.send_reply(*await coalition.ask_validators(request.kind, [message]))
        case _:
            await request.forward_request(message)


async def answer_offer(request: Request) -> None:
    await request.stream.read_message()
    is_endless = request.choose_variant("stores all", "stores none") == "stores all"
    request.send_reply(MAX_U32 if is_endless else encode_int(1, 4))


def sign_announcement(coalition: Coalition, mock: Mock, key: bytes, address: str) -> bytes:
    body = encode_int(time.time_ns(), 8) + b"\1" + encode_compact(len(address)) + address.encode()
    return key + body + mock.key.sign(b"coreguard_address" + coalition.network_id + body)


def forge_announcements(coalition: Coalition, mock: Mock) -> list[bytes]:
    """Each directs the traffic of a real validator to `mock`."""
    keys = [coalition.records[-1].keys[index] for index in coalition.addresses]
    return [sign_announcement(coalition, mock, key, mock.address) for key in sorted(keys)]


async def answer_addresses(request: Request) -> None:
    await request.stream.read_message()
    coalition, mock = request.coalition, request.mock
    request.choose_variant("addresses of other keys")
    request.send_reply(encode_list(forge_announcements(coalition, mock)))


async def send_false_announcements(coalition: Coalition, mock: Mock) -> None:
    """The mock's own announcement is valid, and names a real validator for one slot."""
    address, other_address = coalition.rng.sample(list(coalition.addresses.values()), 2)

    async def send_announcement(variant: str, announcement: bytes) -> None:
        await mock.endpoint.send_messages(address, 224, [b"\1" + announcement + b"\0"])
        coalition.record_message(224, variant)

    if coalition.rng.random() < 0.8:
        announcement = coalition.rng.choice(forge_announcements(coalition, mock))
        return await send_announcement("announces another key", announcement)
    try:
        announcement = sign_announcement(coalition, mock, mock.public_key, other_address)
        await send_announcement("announces another's address", announcement)
        await coalition.sleep_slots(1)
    finally:
        announcement = sign_announcement(coalition, mock, mock.public_key, mock.address)
        await send_announcement(TRUTH, announcement)


async def send_false_records(coalition: Coalition, mock: Mock) -> None:
    address = coalition.rng.choice(list(coalition.addresses.values()))
    records = encode_record_list([forge_record(coalition, mock, coalition.records[-1].epochs.stop)])
    await mock.endpoint.send_messages(address, 211, [records])
    coalition.record_message(211, "offers a record that a validator signed")


async def update_records(coalition: Coalition) -> None:
    while True:
        end_epoch = coalition.records[-1].epochs.stop
        [data] = await coalition.ask_validators(210, [encode_int(end_epoch, 4)])
        records = coalition.verifier.read_records(Decoder(data), is_trusted=True)[1:]
        if not records or end_epoch != coalition.records[-1].epochs.stop:
            return
        coalition.records += records


HANDLERS: dict[int, Handler] = {
    209: answer_status,
    210: answer_schedule,
    211: answer_offer,
    224: answer_addresses,
    230: answer_custody,
    233: answer_schedule,
    234: answer_time,
    236: answer_may_stop,
}
