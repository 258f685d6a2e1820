"""What validators know outside a submission: their status and guarantees."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from enum import IntEnum

from .codec import Reader, decode_exact
from .errors import InvalidDataError, UnavailableError
from .network import Validator, get_time_ms
from .peers import Peers
from .receipt import Guarantee
from .transport import Connection

_MAX_LOOKUP_SIZE = 1 << 20
_MAX_NODE_STATUS_SIZE = 21
_MAX_GUARANTEE_SIZE = 64 << 10
# Verifying a batch blocks the event loop.
_LOOKUP_BATCH_LENGTH = 256


class KeyKind(IntEnum):
    """The field of a report by which CE 205 finds it."""

    REPORT_HASH = 0
    PACKAGE_HASH = 1
    SEGMENTS_ROOT = 2


@dataclass(frozen=True)
class NodeStatus:
    """A validator's reply on CE 209."""

    time_ms: int
    schedule_end_epoch: int
    first_signable_anchor: int | None
    clock_offset_ms: int
    """The local clock minus the validator's, as far as the round-trip time cannot explain it."""


async def request_node_status(connection: Connection, _: Validator) -> NodeStatus:
    start_ms = get_time_ms()
    [reply] = await connection.send_request(209, [], 1, _MAX_NODE_STATUS_SIZE)
    end_ms = get_time_ms()

    def read_status(reader: Reader) -> NodeStatus:
        time_ms = reader.read_int(8)
        schedule_end_epoch = reader.read_int(4)
        first_signable_anchor = reader.read_option(lambda _: reader.read_int(4))
        reader.read_int(4)  # First synced anchor slot
        nearest_local_ms = min(max(time_ms, start_ms), end_ms)
        clock_offset_ms = nearest_local_ms - time_ms
        return NodeStatus(time_ms, schedule_end_epoch, first_signable_anchor, clock_offset_ms)

    return decode_exact(reply, read_status)


async def fetch_confirmed_validators(peers: Peers) -> Sequence[Validator]:
    """Returns the current validators, for a final answer or a time. Replaced validators can hide
    the later records, so the schedule has ended only if every validator of its last record says so,
    and only while that record's packages are retained.
    """
    parameters = peers.network.parameters
    slot = parameters.get_current_slot()
    epoch = await peers.fetch_current_epoch()
    validators = peers.network.get_record(epoch).roster.validators
    if epoch >= parameters.get_epoch(slot):
        return validators
    if epoch >= parameters.get_epoch(parameters.get_first_retained_slot(slot)):
        statuses = [each async for each in peers.poll_validators(validators, request_node_status)]
        if sum(each.schedule_end_epoch <= epoch + 1 for each in statuses) == len(validators):
            return validators
    raise UnavailableError(f"no known schedule record covers slot {slot}")


async def request_lookups(
    peers: Peers, connection: Connection, kind: KeyKind, keys: Sequence[bytes]
) -> list[tuple[Guarantee, ...]]:
    """Returns the newest four verified guarantees of each of `keys` (CE 205).

    A key has none only if the validator is synced.
    """
    lookups = []
    for start in range(0, len(keys), _LOOKUP_BATCH_LENGTH):
        batch = keys[start : start + _LOOKUP_BATCH_LENGTH]
        request = b"".join(bytes([kind]) + key for key in batch)
        max_size = max(_MAX_LOOKUP_SIZE, len(batch) * _MAX_GUARANTEE_SIZE)
        replies = await connection.send_request(205, [request], len(batch), max_size)
        for key, reply in zip(batch, replies, strict=True):
            lookups.append(guarantees := decode_exact(reply, _read_lookup))
            for guarantee in guarantees:
                report = guarantee.report
                if (report.hash, report.package_hash, report.segments_root)[kind] != key:
                    raise InvalidDataError(f"guarantee does not have {kind.name} 0x{key.hex()}")
                await peers.verify_guarantee(guarantee, report.package_hash)
    return lookups


async def request_guarantees(
    peers: Peers, connection: Connection, package_hash: bytes
) -> tuple[Guarantee, ...]:
    [guarantees] = await request_lookups(peers, connection, KeyKind.PACKAGE_HASH, [package_hash])
    return guarantees


async def fetch_guarantee(
    peers: Peers, validators: Iterable[Validator], report_hash: bytes
) -> Guarantee:
    """Returns the verified guarantee of `report_hash` from any of `validators`."""

    async def request_guarantee(connection: Connection, _: Validator) -> Guarantee:
        [found] = await request_lookups(peers, connection, KeyKind.REPORT_HASH, [report_hash])
        if not found:
            raise UnavailableError(f"report 0x{report_hash.hex()} is unknown")
        return found[0]

    return await peers.query_validators(peers.sort_validators(validators), request_guarantee)


def _read_lookup(reader: Reader) -> tuple[Guarantee, ...]:
    match reader.read_tag(3):
        case 0:
            return reader.read_list(Guarantee.read)
        case 1:
            return ()
        case _:
            raise UnavailableError("the validator has not synced the retention window")
