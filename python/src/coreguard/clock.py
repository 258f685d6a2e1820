"""Follows the network's time where that is ahead of the local clock.

Slots never repeat, so the network stays ahead of a time source that was once ahead itself.
"""

from collections.abc import Sequence
from contextlib import aclosing

from .codec import decode_exact
from .errors import Reason, RefusedError, UnavailableError
from .lookup import fetch_confirmed_validators, request_node_status
from .network import MAX_CLOCK_SKEW_MS, Validator, get_monotonic_ms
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
