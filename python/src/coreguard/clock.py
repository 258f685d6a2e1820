"""Follows the network's time where that is ahead of the local clock.

Slots never repeat, so the network stays ahead of a time source that was once ahead itself.
"""

from collections.abc import Sequence
from contextlib import aclosing, suppress

from .codec import decode_exact
from .errors import ClockError, Reason, RefusedError, UnavailableError
from .lookup import NodeStatus, fetch_confirmed_validators, request_node_status
from .network import MAX_CLOCK_SKEW_MS, Validator, get_monotonic_ms, get_time_ms
from .peers import Peers
from .transport import Connection

# The poll ends once the floors that are not ahead outnumber the others by this many.
_DECISIVE_MARGIN = 3
_NETWORK_TIME_SIZE = 16


async def sync_clock(peers: Peers) -> bool:
    """Advances the network's time to a floor (CE 234) that more than a third of the validators
    have reached, and returns whether it moved."""
    parameters, later_offsets_ms, other_count = peers.network.parameters, [], 0
    validators = await peers.fetch_current_validators()
    replies = peers.poll_validators(peers.sort_validators(validators), _request_floor_offset)
    async with aclosing(replies):
        async for offset_ms in replies:
            lead_ms = get_monotonic_ms() + offset_ms - parameters.get_network_time_ms()
            if lead_ms > MAX_CLOCK_SKEW_MS:
                later_offsets_ms.append(offset_ms)
            else:
                other_count += 1
            if len(later_offsets_ms) > parameters.max_faulty_count:
                if not await _is_roster_confirmed(peers, validators):
                    break
                parameters.set_floor_offset(min(later_offsets_ms))
                return True
            if other_count >= len(later_offsets_ms) + _DECISIVE_MARGIN:
                break
    return False


async def fetch_confirmed_slot(peers: Peers) -> int:
    """Returns a slot that an honest validator's floor and the local clock have both reached.

    Unlike a wall clock, a floor needs the agreement of two thirds, so it decides what has expired.
    """
    parameters, times_ms = peers.network.parameters, []
    validators = await fetch_confirmed_validators(peers)
    replies = peers.poll_pooled(validators, _request_confirmed_time, parameters.quorum)
    async with aclosing(replies):
        async for time_ms in replies:
            times_ms.append(time_ms)
            if len(times_ms) == parameters.quorum:
                times_ms.sort(reverse=True)
                slot = parameters.get_slot(times_ms[parameters.max_faulty_count])
                if slot > parameters.get_current_slot():
                    await sync_clock(peers)
                return min(slot, parameters.get_current_slot())
    raise UnavailableError(f"{len(times_ms)} validators answer, expected {parameters.quorum}")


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
