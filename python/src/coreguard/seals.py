"""Reads the validators' seals (CE 214, CE 215), on which every final answer about history rests.

A validator that has closed an anchor slot stores no unlisted report of it, unless two thirds do. A
report that a quorum of closed seals does not list therefore never gets a certificate.
"""

from collections import Counter
from collections.abc import Collection, Iterator
from contextlib import aclosing
from dataclasses import dataclass

from .codec import Reader, decode_exact, encode_int, encode_list
from .crypto import compute_hash
from .errors import InvalidDataError, UnavailableError
from .lookup import fetch_confirmed_validators
from .network import MAX_CLOCK_SKEW_MS, Parameters, Validator
from .peers import Peers
from .report import Position
from .transport import Connection

_MAX_SCOPE_SLOTS = 4096
_MAX_SELECTED_CORE_SLOTS = 1 << 18
_MAX_SCANNED_CORE_SLOTS = 1 << 20
_MAX_SEAL_SIZE = _MAX_SCOPE_SLOTS * 36 + 16
_MAX_LISTS_SIZE = 2 << 20
# The pairs of a slot and a core whose lists one validator is asked for.
_CORE_SLOTS_PER_REQUEST = 8192
# Validators may drop the seal of a slot that expires this soon, before a quorum has been read.
_EXPIRY_MARGIN_SLOTS = 8
# How long after the signing window a validator may still accept a pushed shard.
_DISTRIBUTION_SLOTS = 7


@dataclass(frozen=True)
class ClosedSlots:
    """The first slots of a range that a quorum has closed."""

    end_slot: int
    positions: frozenset[Position]
    """Their reports that no quorum has excluded. Some may be of other cores, or not exist."""


def get_max_scope_slots(parameters: Parameters, cores: Collection[int]) -> int:
    """Returns the most anchor slots for which `fetch_closed_slots` can ask."""
    return min(
        _MAX_SCOPE_SLOTS,
        _MAX_SELECTED_CORE_SLOTS // len(cores),
        _MAX_SCANNED_CORE_SLOTS // parameters.core_count,
    )


def get_settled_slot(parameters: Parameters, anchor_slot: int) -> int:
    """Returns the first slot in which validators refuse every push of `anchor_slot`."""
    end_slot = parameters.get_signing_window(anchor_slot).stop + _DISTRIBUTION_SLOTS
    return end_slot + 2 * MAX_CLOCK_SKEW_MS // parameters.slot_ms + 1


def skip_expiring_slots(parameters: Parameters, slots: range, current_slot: int) -> range:
    """Returns those of `slots` whose seals are retained for long enough to be read."""
    start = max(
        slots.start, parameters.get_first_retained_slot(current_slot + _EXPIRY_MARGIN_SLOTS)
    )
    return range(start, max(start, slots.stop))


async def fetch_closed_slots(
    peers: Peers, cores: Collection[int], slots: range, *, include_sealed: bool = False
) -> ClosedSlots:
    """Asks the current validators until further answers would exclude nothing more.

    With `include_sealed`, a sealed slot counts as closed, and two thirds as a quorum. They include
    an honest holder of every certified report, which suffices for a listing only.
    """
    parameters = peers.network.parameters
    tally, answer_count = _Tally(parameters, cores, slots, include_sealed), 0
    validators = await fetch_confirmed_validators(peers)
    # Counting visits every list, so it is repeated only a few times.
    count_interval = parameters.max_faulty_count // 8 + 1
    seals = peers.poll_pooled(validators, tally.request_seal, parameters.quorum)
    async with aclosing(seals):
        async for seal in seals:
            tally.seal_counts[seal] += 1
            answer_count += 1
            excess_count = answer_count - parameters.quorum
            if excess_count >= 0 and excess_count % count_interval == 0 and tally.is_conclusive():
                break
    # `validators` is an earlier roster if the schedule was unreachable before the poll.
    if [v.ed25519 for v in await peers.fetch_current_validators()] != [
        v.ed25519 for v in validators
    ]:
        raise UnavailableError("validators were replaced while their seals were read")
    end_slot, positions = slots.start, set()
    required_count = parameters.quorum - include_sealed
    for slot, closed_count, _, lister_counts in tally.count_slots():
        if closed_count < required_count:
            break
        end_slot = slot + 1
        for report_hash, lister_count in lister_counts.items():
            if closed_count - lister_count < required_count:
                positions.add(Position(slot, report_hash))
    return ClosedSlots(end_slot, frozenset(positions))


class _Tally:
    """The seals of one scope. Healthy validators' lists are equal, so each is fetched once."""

    def __init__(
        self, parameters: Parameters, cores: Collection[int], slots: range, include_sealed: bool
    ) -> None:
        self._parameters = parameters
        self._include_sealed = include_sealed
        self._slots = slots
        self._cores = encode_list(encode_int(core, 2) for core in sorted(cores))
        self._max_list_count = max(1, _CORE_SLOTS_PER_REQUEST // len(cores))
        self._known_digest = compute_hash(encode_list([]))
        self._slot_digests: dict[bytes, dict[int, bytes]] = {self._known_digest: {}}
        self._lists: dict[bytes, frozenset[bytes]] = {}
        self.seal_counts: Counter[tuple[range, bytes]] = Counter()
        """The validators with each range of closed slots and digest of `_slot_digests`."""

    async def request_seal(self, connection: Connection, _: Validator) -> tuple[range, bytes]:
        slots, digest = self._slots, self._known_digest
        request = encode_int(slots.start, 4) + encode_int(slots.stop, 4) + self._cores + digest
        [reply] = await connection.send_request(214, [request], 1, _MAX_SEAL_SIZE)

        def read_seal(reader: Reader) -> tuple[range, dict[int, bytes] | None]:
            current_slot, sealed_end, closed_end = (reader.read_int(4) for _ in range(3))
            retained_slot = self._parameters.get_first_retained_slot(current_slot)
            end_slot = sealed_end if self._include_sealed else closed_end
            entries = reader.read_option(lambda _: reader.read_list(Position.read))
            closed_slots = range(max(retained_slot, slots.start), min(end_slot, slots.stop))
            return closed_slots, None if entries is None else dict(entries)

        closed_slots, slot_digests = decode_exact(reply, read_seal)
        if slot_digests is not None:
            digest = self._known_digest = compute_hash(reply[13:])
            self._slot_digests[digest] = slot_digests
        unknown_slots = sorted(
            slot
            for slot, list_digest in self._slot_digests[digest].items()
            if slot in closed_slots and list_digest not in self._lists
        )
        if unknown_slots:
            await self._request_lists(connection, unknown_slots[: self._max_list_count])
        return closed_slots, digest

    async def _request_lists(self, connection: Connection, slots: list[int]) -> None:
        request = self._cores + encode_list(encode_int(slot, 4) for slot in slots)
        [reply] = await connection.send_request(215, [request], 1, _MAX_LISTS_SIZE)
        reader = Reader(reply)
        for _ in slots:
            if (start := reader.offset) == len(reply):
                return
            held, unsure = reader.read_hashes(), reader.read_hashes()
            self._lists[compute_hash(reply[start : reader.offset])] = frozenset(held + unsure)
        if reader.offset < len(reply):
            raise InvalidDataError(f"CE 215 reply has more than {len(slots)} lists")

    def count_slots(self) -> Iterator[tuple[int, int, int, Counter[bytes]]]:
        """Yields each slot, the validators that have closed it and that have not, and how many of
        the former list each report. A validator whose list is not known has said nothing."""
        for slot in self._slots:
            closed_count, open_count, lister_counts = 0, 0, Counter[bytes]()
            for (closed_slots, digest), count in self.seal_counts.items():
                list_digest = self._slot_digests[digest].get(slot)
                if slot not in closed_slots:
                    open_count += count
                elif list_digest is None:
                    closed_count += count
                elif list_digest in self._lists:
                    closed_count += count
                    lister_counts.update(dict.fromkeys(self._lists[list_digest], count))
            yield slot, closed_count, open_count, lister_counts

    def is_conclusive(self) -> bool:
        quorum = self._parameters.quorum
        max_other_count = self._parameters.validator_count - quorum
        for _, closed_count, open_count, lister_counts in self.count_slots():
            if closed_count < quorum:
                return open_count > max_other_count
            for count in lister_counts.values():
                if closed_count - count < quorum and open_count + count <= max_other_count:
                    return False
        return True
