"""Proxies that forward nothing, and false tickets and acknowledgements."""

from ..wire import Decoder, encode_int, encode_list
from .coalition import NOT_FOUND, Coalition, Handler, Mock, Request
from .messages import flip_bit
from .transport import StreamError

TICKET_LEN = 1 + 784
OWNERSHIP_LEN = 96


async def learn_tickets(coalition: Coalition, mock: Mock) -> None:
    """The mocks have no VRF. They learn a ticket's ID by saying that they lack only that ID."""
    epoch = encode_int(coalition.get_slot() // coalition.profile.epoch_slots + 1, 4)
    address = coalition.rng.choice(list(coalition.addresses.values()))
    decoder = Decoder((await coalition.client.send_request(address, 222, [b"\1" + epoch]))[0][4:])
    ids = decoder.read_list(lambda: decoder.read_bytes(33)[:32])
    for ticket_id in set(ids) - set(coalition.ticket_ids.values()):
        others = encode_list(sorted(set(ids) - {ticket_id}))
        [reply] = await mock.endpoint.send_request(address, 223, [epoch + others])
        if len(reply) == 1 + TICKET_LEN:
            coalition.ticket_ids[epoch + reply[1:]] = ticket_id


def sign_acknowledgement(request: Request, epoch: bytes, ticket_id: bytes) -> bytes:
    prefix = b"coreguard_ticket_acknowledgement" + request.coalition.network_id
    return request.mock.key.sign(prefix + epoch + ticket_id)


async def answer_hand_off(request: Request) -> None:
    await request.stream.read_message()
    request.choose_variant("accepted and dropped")
    request.send_reply()


async def answer_forward(request: Request) -> None:
    """Acknowledges a ticket that it does not store. CE 254 has the ID, and CE 221 the ticket."""
    message, coalition = await request.stream.read_message(), request.coalition
    if request.kind == 221 and message not in coalition.ticket_ids:
        await learn_tickets(coalition, request.mock)
    if not (ticket_id := message[4:] if request.kind == 254 else coalition.ticket_ids.get(message)):
        raise StreamError(NOT_FOUND)
    request.choose_variant("acknowledged and dropped")
    request.send_reply(sign_acknowledgement(request, message[:4], ticket_id))


async def answer_delegation(request: Request) -> None:
    message, coalition = await request.stream.read_message(), request.coalition
    decoder = Decoder(message[4 + TICKET_LEN + OWNERSHIP_LEN :])
    missing = decoder.read_list(lambda: decoder.read_bytes(2))
    ticket_id = coalition.ticket_ids.get(message[: 4 + TICKET_LEN], bytes(32))
    signature = sign_acknowledgement(request, message[:4], ticket_id)
    variant = request.choose_variant("forged acknowledgements", "all unreachable", "all pending")
    forged = [index + signature for index in missing if variant == "forged acknowledgements"]
    pending_count = len(missing) if variant == "all pending" else 0
    request.send_reply(encode_list(forged) + b"\0" + encode_int(pending_count, 2))


def alter_ticket(coalition: Coalition) -> bytes:
    """Returns an epoch and a ticket that is invalid in it."""
    if not coalition.ticket_ids:
        raise StreamError(NOT_FOUND)
    data = coalition.rng.choice(list(coalition.ticket_ids))
    epoch = encode_int(coalition.get_slot() // coalition.profile.epoch_slots + 1, 4)
    if data[:4] != epoch:
        return epoch + data[4:]
    return coalition.rng.choice(
        [
            epoch + bytes([data[4] ^ 1]) + data[5:],
            epoch + data[4:5] + flip_bit(data[5:], coalition.rng),
        ]
    )


async def answer_catch_up(request: Request) -> None:
    await request.stream.read_message()
    request.choose_variant("invalid ticket")
    request.send_reply(encode_list([alter_ticket(request.coalition)[4:]]))


async def send_false_tickets(coalition: Coalition, mock: Mock) -> None:
    """Sends each real validator an invalid ticket, and a valid one again."""
    if not coalition.profile.tickets_per_validator:
        return
    await learn_tickets(coalition, mock)
    messages = {
        "invalid ticket": alter_ticket(coalition),
        "repeated ticket": list(coalition.ticket_ids)[-1],
    }
    for address in list(coalition.addresses.values()):
        for variant, message in messages.items():
            await mock.endpoint.send_messages(address, 132, [message])
            coalition.record_message(132, variant)


HANDLERS: dict[int, Handler] = {
    131: answer_hand_off,
    220: answer_delegation,
    221: answer_forward,
    223: answer_catch_up,
    254: answer_forward,
}
