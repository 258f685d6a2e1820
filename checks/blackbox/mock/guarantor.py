"""False statuses, guarantees, certificates, mappings and imports."""

import asyncio
from contextlib import closing, suppress
from dataclasses import replace
from functools import partial

from ..scripted.trace import DISTRIBUTED
from ..wire import Decoder, encode_int, encode_list
from .coalition import UNSUPPORTED, Coalition, Handler, Mock, Request
from .messages import Guarantee, decode_package, read_guarantee
from .transport import StreamError

# Those that every honest validator would repeat.
FINAL_REASONS = (1, 2, 5, 6, 7, 9, 11, 12, 14, 15, 17, 19)
MAX_FORGED_EXPORT_COUNT = 64


def encode_certificate(coalition: Coalition, assurances: list[bytes]) -> bytes:
    ordered = sorted(assurances, key=lambda item: Decoder(item).read_int(2))
    epoch = coalition.get_slot() // coalition.profile.epoch_slots
    return b"\2" + encode_int(epoch, 4) + encode_list(ordered)


async def collect_assurances(coalition: Coalition, guarantee: Guarantee) -> list[bytes]:
    """Returns those of the real validators."""
    requests = [
        coalition.client.send_request(address, 206, [guarantee.report_hash])
        for address in coalition.addresses.values()
    ]
    replies = await asyncio.gather(*requests, return_exceptions=True)
    return [reply[0] for reply in replies if isinstance(reply, list)]


async def falsify_certificate(request: Request, guarantee: Guarantee) -> bytes:
    """Fewer than a quorum of its assurances are valid and distinct."""
    coalition, quorum = request.coalition, request.coalition.profile.quorum
    valid = (await collect_assurances(coalition, guarantee))[: quorum - 1]
    indices = set(range(coalition.profile.validator_count)) - {request.mock.index}
    indices -= {Decoder(item).read_int(2) for item in valid}
    invalid = [coalition.sign_assurance(request.mock, guarantee, index) for index in indices]
    padding = coalition.rng.choice([[], valid[:1] * quorum, invalid, invalid])
    return encode_certificate(coalition, [*valid, *padding][:quorum])


async def distribute_guarantee(
    coalition: Coalition,
    mock: Mock,
    guarantee: Guarantee,
    variant: str,
    addresses: list[str] | None = None,
) -> None:
    """Each real validator that accepts it pulls its shard over CE 137."""

    async def send_guarantee(address: str) -> None:
        with suppress(StreamError, TimeoutError):
            await mock.endpoint.send_messages(address, 135, [guarantee.data])
            coalition.record_message(135, variant)

    recipients = coalition.addresses.values() if addresses is None else addresses
    await asyncio.gather(*map(send_guarantee, recipients))


async def distribute_later(coalition: Coalition, mock: Mock, guarantee: Guarantee) -> None:
    """Some real validators get it around the end of its distribution window, and all get it again
    while and after its slot closes."""
    rng, addresses = coalition.rng, list(coalition.addresses.values())
    coalition.record_forgery(guarantee, DISTRIBUTED)
    await coalition.sleep_slots(rng.uniform(0, 12))
    subset = rng.sample(addresses, rng.randint(0, coalition.profile.recovery_threshold))
    await distribute_guarantee(coalition, mock, guarantee, "guarantee for a few", subset)
    for _ in range(3):
        await coalition.sleep_slots(rng.uniform(6, 16))
        await distribute_guarantee(coalition, mock, guarantee, "late guarantee")


async def certify_false_report(request: Request, guarantee: Guarantee) -> None:
    coalition = request.coalition
    coalition.record_forgery(guarantee, DISTRIBUTED)
    request.send_reply(b"\1" + guarantee.data, is_last=False)
    await distribute_guarantee(coalition, request.mock, guarantee, "false report")
    await coalition.sleep_slots(0.5)
    mocks = [mock for mock in coalition.mocks if coalition.find_cores(mock, coalition.get_slot())]
    assurances = [coalition.sign_assurance(mock, guarantee) for mock in mocks]
    assurances += await collect_assurances(coalition, guarantee)
    request.send_reply(encode_certificate(coalition, assurances))


def find_real_guarantors(coalition: Coalition, core: int) -> list[str]:
    group = coalition.get_group(core, coalition.get_slot())
    mock_keys = {mock.public_key for mock in coalition.mocks}
    indices = [index for index, key in group.items() if key not in mock_keys]
    return [coalition.addresses[index] for index in indices if index in coalition.addresses]


async def obtain_real_guarantee(
    coalition: Coalition, core: int, kind: int, messages: list[bytes]
) -> Guarantee:
    """Submits or watches a package. The guarantor continues after the stream has ended."""
    for address in find_real_guarantors(coalition, core):
        with suppress(StreamError, TimeoutError, EOFError):
            stream = await coalition.client.open_stream(address, kind, messages)
            with closing(stream):
                async with asyncio.timeout(4):
                    while (status := await stream.read_message())[0] != 1:
                        pass
            return read_guarantee(Decoder(status[1:]))
    raise StreamError


def falsify_assurances(request: Request, guarantee: Guarantee) -> bytes:
    """Only the mock's own is valid. It is repeated, or the others have the remaining indices."""
    coalition, mock = request.coalition, request.mock
    indices = [*range(coalition.profile.validator_count)]
    indices = coalition.rng.choice([indices, indices, [mock.index] * len(indices), [65_535]])
    return encode_list([coalition.sign_assurance(mock, guarantee, index) for index in indices])


async def answer_submission(request: Request) -> None:
    coalition, mock, rng = request.coalition, request.mock, request.coalition.rng
    if request.kind == 252:
        # After this refusal, the builder uses CE 200.
        if rng.random() < 0.5:
            return request.stream.close(UNSUPPORTED)
        # The builder keeps its direction open, and the real guarantors have their own copies.
        await request.stream.read_message()
        package = decode_package(await request.stream.read_message())
        kind, messages = 201, [package.claims.package_hash]
    else:
        kind, messages = 200, await request.stream.read_messages()
        package = decode_package(messages[0][2:])
    obtain_guarantee = partial(
        obtain_real_guarantee, coalition, package.claims.core, kind, messages
    )
    slot = coalition.get_slot()
    claims = replace(package.claims, segments_root=rng.randbytes(32))
    coalition.packages[claims.package_hash] = package
    variants = ["invalid guarantee", "receipt of another package", "false certificate"]
    variants += ["final refusal", "final refusal of a certified package", "endless progress"]
    variants += ["false assurances"] * 2 * (request.kind == 252)
    is_colluding = len(coalition.find_members(claims.core, slot)) >= 2
    is_colluding &= 0 <= slot - claims.anchor_slot < coalition.profile.window_slots
    if is_colluding and claims.export_count < MAX_FORGED_EXPORT_COUNT:
        variants += ["false report", "withheld false report"]
    match request.choose_variant(*variants):
        case "invalid guarantee":
            guarantee = coalition.forge_invalid_guarantee(mock, claims, slot)
            request.send_reply(
                b"\1" + guarantee.data, await falsify_certificate(request, guarantee)
            )
        case "receipt of another package":
            guarantee = coalition.choose_guarantee()
            assurances = await collect_assurances(coalition, guarantee)
            request.send_reply(b"\1" + guarantee.data, encode_certificate(coalition, assurances))
        case "false assurances":
            guarantee = await obtain_guarantee()
            request.send_reply(
                b"\1" + guarantee.data, b"\4" + falsify_assurances(request, guarantee)
            )
        case "false certificate":
            guarantee = await obtain_guarantee()
            request.send_reply(
                b"\1" + guarantee.data, await falsify_certificate(request, guarantee)
            )
        case "final refusal" | "final refusal of a certified package" as variant:
            if variant != "final refusal":
                await obtain_guarantee()
            request.send_reply(
                bytes([3, rng.choice(FINAL_REASONS)]) + rng.choice([bytes(4), b"\xff" * 4])
            )
        case "endless progress":
            for count in range(1, 2**32):
                request.stream.write_messages([b"\0\4" + encode_int(count, 4)], False)
                if count == 1:
                    request.send_reply(is_last=False)
                await asyncio.sleep(0.25)
        case "false report":
            await certify_false_report(request, coalition.forge_valid_guarantee(claims, slot))
        case "withheld false report":
            guarantee = coalition.forge_valid_guarantee(claims, slot)
            coalition.spawn_task(distribute_later(coalition, mock, guarantee))
            request.send_reply(
                b"\1" + guarantee.data, await falsify_certificate(request, guarantee)
            )


async def answer_aggregation(request: Request) -> None:
    """As an aggregator, it answers before any real assurer can."""
    await request.stream.read_message()
    request.choose_variant("false assurances")
    request.send_reply(falsify_assurances(request, request.coalition.choose_guarantee()))


async def answer_watch(request: Request) -> None:
    package_hash, coalition = await request.stream.read_message(), request.coalition
    if request.choose_variant("final refusal", "false certificate") == "final refusal":
        return request.send_reply(bytes([3, coalition.rng.choice(FINAL_REASONS)]) + bytes(4))
    guarantee = await coalition.find_guarantee(b"\1" + package_hash) or coalition.choose_guarantee()
    request.send_reply(b"\1" + guarantee.data, await falsify_certificate(request, guarantee))


async def answer_share(request: Request) -> None:
    """Signs a report that the lead did not compute."""
    await request.stream.read_message()
    report_hash = request.coalition.rng.randbytes(32)
    request.choose_variant("signature of another report")
    request.send_reply(report_hash + request.mock.key.sign(b"jam_guarantee" + report_hash))


async def answer_updates(request: Request) -> None:
    """Learns of a job of its group, and sends false updates for it on streams of its own."""
    coalition, mock, rng = request.coalition, request.mock, request.coalition.rng
    package_hash, slot = await request.stream.read_message(), coalition.get_slot()
    first_update = await request.stream.read_message()
    if not (cores := coalition.find_cores(mock, slot)):
        return
    template = coalition.choose_guarantee()
    claims = replace(template.claims.move_anchor(slot, cores[0]), package_hash=package_hash)
    report_hash = first_update[1:33] if first_update[0] == 0 else template.report_hash
    if first_update[0] == 1:
        report_hash = read_guarantee(Decoder(first_update[1:])).report_hash
    indices = range(coalition.profile.validator_count)
    subject = replace(template, claims=claims, report_hash=report_hash)
    match request.choose_variant(
        "invalid signature", "invalid guarantee", "another guarantee", "invalid assurances"
    ):
        case "invalid signature":
            update = b"\0" + report_hash + mock.key.sign(rng.randbytes(32))
        case "invalid guarantee":
            update = b"\1" + coalition.forge_invalid_guarantee(mock, claims, slot).data
        case "another guarantee":
            update = b"\1" + template.data
        case _:
            update = b"\2" + encode_list(
                [coalition.sign_assurance(mock, subject, index) for index in indices]
            )
    for address in find_real_guarantors(coalition, claims.core):
        await mock.endpoint.send_messages(address, 203, [package_hash, update])
        coalition.record_message(203, request.variant)


HANDLERS: dict[int, Handler] = {
    200: answer_submission,
    201: answer_watch,
    203: answer_updates,
    244: answer_share,
    252: answer_submission,
    255: answer_aggregation,
}
