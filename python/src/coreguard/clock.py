"""Follows the network's time where that is ahead of the local clock.

Slots never repeat, so the network stays ahead of a time source that was once ahead itself.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import aclosing, suppress
from typing import Concatenate, ParamSpec, TypeVar

from .codec import decode_exact
from .errors import ClockError, Reason, RefusedError, UnavailableError
from .lookup import NodeStatus, fetch_confirmed_validators, request_node_status
from .network import MAX_CLOCK_SKEW_MS, Validator, get_monotonic_ms, get_time_ms
from .peers import Peers
from .transport import Connection

P = ParamSpec("P")
T = TypeVar("T")

# The poll ends once the floors that are not ahead outnumber the others by this many.
_DECISIVE_MARGIN = 3
_NETWORK_TIME_SIZE = 16
_RETENTION_TIME_SIZE = 9
# Even without a jump, a running time lags by this fraction of retention, and by a few slots.
_USUAL_LAG_DIVISOR = 1_000
_USUAL_LAG_SLOTS = 4
_STRAGGLER_TIMEOUT_SECS = 0.5


async def sync_clock(peers: Peers) -> bool:
    """Advances the network's time to a floor (CE 234) that more than a third of the validators
    have reached, and returns whether it moved."""
    parameters, validators = peers.network.parameters, await peers.fetch_current_validators()
    offsets_ms = await _poll_later_offsets(peers, validators)
    claims_ms = offsets_ms
    if offsets_ms is None:
        # Bootstrap peers may be anyone, so their floors only select the roster to ask.
        claims_ms = await _poll_later_offsets(peers, peers.bootstrap_peers)
    if not claims_ms or not await _is_roster_confirmed(peers, validators):
        return False
    # Most of the local epoch's validators may have been replaced by the time that the rest state.
    claimed_offsets_ms, polled_rosters = sorted(claims_ms), [validators]
    while not offsets_ms or len(offsets_ms) <= parameters.max_faulty_count:
        if not claimed_offsets_ms:
            return False
        slot = parameters.get_slot(get_monotonic_ms() + claimed_offsets_ms.pop())
        epoch = await peers.fetch_latest_epoch(parameters.get_epoch(slot))
        validators = peers.network.get_record(epoch).roster.validators
        if validators not in polled_rosters:
            polled_rosters.append(validators)
            offsets_ms = await _poll_later_offsets(peers, validators)
    parameters.set_floor_offset(min(offsets_ms))
    return True


async def run_with_clock_sync(
    read: Callable[Concatenate[Peers, P], Awaitable[T]],
    peers: Peers,
    *arguments: P.args,
    **options: P.kwargs,
) -> T:
    """Repeats a failed `read` if a slow clock has made it ask the validators of a past epoch."""
    parameters = peers.network.parameters
    epoch = parameters.get_epoch(parameters.get_current_slot())
    try:
        return await read(peers, *arguments, **options)
    except UnavailableError:
        await sync_clock(peers)
        if parameters.get_epoch(parameters.get_current_slot()) <= epoch:
            raise
    return await read(peers, *arguments, **options)


async def _poll_later_offsets(peers: Peers, validators: Sequence[Validator]) -> list[int] | None:
    """Returns the offsets of the floors that are ahead, as soon as those exceed a third, or `None`
    if none of `validators` answers."""
    parameters, later_offsets_ms, other_count = peers.network.parameters, [], 0
    replies = peers.poll_validators(peers.sort_validators(validators), _request_floor_offset)
    async with aclosing(replies):
        async for offset_ms in replies:
            lead_ms = get_monotonic_ms() + offset_ms - parameters.get_network_time_ms()
            if lead_ms > MAX_CLOCK_SKEW_MS:
                later_offsets_ms.append(offset_ms)
            else:
                other_count += 1
            if len(later_offsets_ms) > parameters.max_faulty_count:
                break
            if other_count >= len(later_offsets_ms) + _DECISIVE_MARGIN:
                return []
    return later_offsets_ms if later_offsets_ms or other_count else None


async def fetch_confirmed_slot(peers: Peers, *, needs_quorum: bool = False) -> int:
    """Returns a slot that an honest validator's floor and the local clock have both reached.

    Unlike a wall clock, a floor needs the agreement of two thirds, so it decides what has expired.
    A result below the local slot always needs a quorum, or faulty validators could choose it.
    """
    parameters, validators = peers.network.parameters, await fetch_confirmed_validators(peers)
    offsets_ms: list[int] = []

    def get_confirmed_time_ms() -> int:
        return get_monotonic_ms() + sorted(offsets_ms, reverse=True)[parameters.max_faulty_count]

    replies = peers.poll_pooled(validators, _request_confirmed_time, parameters.quorum)
    async with aclosing(replies):
        async for time_ms in replies:
            offsets_ms.append(time_ms - get_monotonic_ms())
            if len(offsets_ms) == parameters.quorum:
                slot = parameters.get_slot(get_confirmed_time_ms())
                if slot > parameters.get_current_slot():
                    await sync_clock(peers)
                return min(slot, parameters.get_current_slot())
    if not needs_quorum and len(offsets_ms) > parameters.max_faulty_count:
        slot = parameters.get_current_slot()
        if parameters.get_slot(get_confirmed_time_ms() + MAX_CLOCK_SKEW_MS) >= slot:
            return slot
    raise UnavailableError(f"{len(offsets_ms)} validators answer, expected {parameters.quorum}")


async def fetch_first_stored_slot(peers: Peers, current_slot: int) -> int:
    """Returns the first anchor slot that is retained by the validators' running times (CE 228).

    They keep the packages that a jump of the network's time has overtaken. More than a third have
    outlasted every earlier slot, so faulty validators can hide none.
    """
    parameters, validators = peers.network.parameters, await fetch_confirmed_validators(peers)
    usual_lag = parameters.retention_slots // _USUAL_LAG_DIVISOR + _USUAL_LAG_SLOTS

    async def request_slot(connection: Connection, _: Validator) -> int:
        try:
            [reply] = await connection.send_request(228, [], 1, _RETENTION_TIME_SIZE)
        except RefusedError as error:
            if error.reason != Reason.UNSUPPORTED:
                raise
            # An earlier release deletes by the network's time.
            return current_slot
        # A validator without a time deletes nothing.
        time_ms = decode_exact(reply, lambda each: each.read_int(8) if each.read_tag(2) else 0)
        slot = parameters.get_slot(time_ms + MAX_CLOCK_SKEW_MS)
        return slot if current_slot - slot > usual_lag else current_slot

    slots, required_count = list[int](), parameters.max_faulty_count + 1
    with suppress(TimeoutError):
        async with (
            asyncio.timeout(None) as timeout,
            aclosing(peers.poll_pooled(validators, request_slot)) as replies,
        ):
            async for slot in replies:
                slots.append(slot)
                if slots.count(current_slot) == required_count:
                    break
                if len(slots) >= parameters.validator_count - parameters.max_faulty_count:
                    timeout.reschedule(asyncio.get_running_loop().time() + _STRAGGLER_TIMEOUT_SECS)
    if len(slots) < required_count:
        raise UnavailableError(f"{len(slots)} validators answer, expected {required_count}")
    return parameters.get_first_retained_slot(sorted(slots)[-required_count])


async def check_retention(peers: Peers, anchor_slot: int) -> None:
    """Raises `UnavailableError` if the floors prove that `anchor_slot`'s retention has ended."""
    parameters, confirmed_slot = peers.network.parameters, 0
    end_slot = parameters.get_retention_end_slot(anchor_slot)
    if parameters.get_current_slot() >= end_slot:
        with suppress(UnavailableError):
            confirmed_slot = await fetch_confirmed_slot(peers)
    if confirmed_slot >= end_slot:
        raise UnavailableError(f"its retention ended at slot {end_slot}")


def get_lead_ms(peers: Peers, status: NodeStatus) -> int:
    """Returns how far the client's time, with its floor, is ahead of the time of `status`."""
    floor_lead_ms = peers.network.parameters.get_network_time_ms() - get_time_ms()
    return status.clock_offset_ms + max(floor_lead_ms, 0)


async def confirm_clock_error(peers: Peers) -> ClockError | None:
    """Lowers the client's floor if two thirds of the validators are behind it, and returns the
    error that two thirds still show. Fewer may share a wrong clock."""
    parameters, validators = peers.network.parameters, await peers.fetch_current_validators()
    required_count = len(validators) - parameters.max_faulty_count
    statuses_by_sign: dict[int, list[NodeStatus]] = {-1: [], 0: [], 1: []}
    async with aclosing(peers.poll_pooled(validators, request_node_status)) as statuses:
        async for status in statuses:
            lead_ms = get_lead_ms(peers, status)
            sign = (lead_ms > MAX_CLOCK_SKEW_MS) - (lead_ms < -MAX_CLOCK_SKEW_MS)
            statuses_by_sign[sign].append(status)
            if len(statuses_by_sign[0]) > parameters.max_faulty_count:
                return None
            if len(statuses_by_sign[sign]) == required_count:
                break
        else:
            return None
    nearest = min(statuses_by_sign[sign], key=lambda each: sign * each.clock_offset_ms)
    if sign > 0:
        parameters.set_floor_offset(get_time_ms() - nearest.clock_offset_ms - get_monotonic_ms())
    lead_ms = get_lead_ms(peers, nearest)
    return ClockError(lead_ms) if abs(lead_ms) > MAX_CLOCK_SKEW_MS else None


async def _is_roster_confirmed(peers: Peers, validators: Sequence[Validator]) -> bool:
    try:
        return await fetch_confirmed_validators(peers) == validators
    except UnavailableError:
        return False


async def _request_floor(connection: Connection) -> int:
    [reply] = await connection.send_request(234, [], 1, _NETWORK_TIME_SIZE)
    _time_ms, floor_ms = decode_exact(reply, lambda each: (each.read_int(8), each.read_int(8)))
    return floor_ms


async def _request_floor_offset(connection: Connection, _: Validator) -> int:
    return await _request_floor(connection) - get_monotonic_ms()


async def _request_confirmed_time(connection: Connection, validator: Validator) -> int:
    """Returns the validator's floor, or its wall clock if its release keeps no floor."""
    try:
        return await _request_floor(connection)
    except RefusedError as error:
        if error.reason != Reason.UNSUPPORTED:
            raise
        return (await request_node_status(connection, validator)).time_ms
