"""Lists the guarantees of cores (CE 208), and counts validators that hold them (CE 232, 243)."""

import asyncio
from collections import Counter
from collections.abc import AsyncGenerator, Awaitable, Callable, Collection, Iterator, Sequence
from contextlib import aclosing, suppress
from dataclasses import dataclass
from functools import partial
from itertools import compress, pairwise

from .clock import fetch_confirmed_slot, fetch_first_stored_slot
from .codec import Reader, decode_exact, encode_int, encode_option
from .errors import CoreguardError, IncompleteListingError, InvalidDataError, UnavailableError
from .hedging import cancel_tasks, run_hedged
from .lookup import KeyKind, fetch_confirmed_validators, request_lookups
from .network import MAX_CLOCK_SKEW_MS, Parameters, Validator
from .peers import Peers
from .receipt import Guarantee
from .report import Position
from .seals import fetch_closed_slots, get_max_scope_slots, get_settled_slot, skip_expiring_slots
from .transport import Connection

_PAGE_LENGTH = 4096
_MAX_PAGE_SIZE = 3 + _PAGE_LENGTH * 36
_MAX_SCANNED_ENTRIES = 1 << 20
_MAX_CHECK_LENGTH = 512
_HEDGED_LOOKUP_LENGTH = 256
_LOOKUP_HEDGE_DELAY_SECS = 2.0
_PREDECESSOR_TIMEOUT_SECS = 5.0
_STRAGGLER_TIMEOUT_SECS = 0.5
# Seals name the reports that these listers omit.
_MAX_SEALED_LISTER_COUNT = 16
# The most guarantees that are copied from one guarantor, which can list any number of positions.
_MAX_COPIED_COUNT = 64


@dataclass(frozen=True)
class ListedPackage:
    """A verified guarantee, and whether a quorum confirms that it holds the report's shards."""

    guarantee: Guarantee
    is_certified: bool | None
    """`None` if neither a quorum confirms it nor two thirds deny it."""


@dataclass
class HolderCount:
    """Bounds on the number of current validators that hold their shard of a report."""

    minimum: int
    maximum: int
    is_confirmed: bool = False
    """Whether more than a third of them have counted a quorum of holders earlier."""

    def decide_certified(self, parameters: Parameters) -> bool | None:
        """Validators that are down or have lost a disk may have assured the report."""
        if self.is_confirmed or self.minimum >= parameters.quorum:
            return True
        return False if self.maximum <= parameters.max_faulty_count else None


async def list_packages(peers: Peers, core: int, slots: range) -> list[ListedPackage]:
    """Returns the complete listing of `slots`, or raises `UnavailableError`."""
    try:
        await fetch_confirmed_validators(peers)
    except UnavailableError as error:
        parameters, listing = peers.network.parameters, Listing(peers, [core], is_final=False)
        first_slot = parameters.get_first_retained_slot(parameters.get_current_slot())
        end_slot = (await peers.fetch_current_epoch() + 1) * parameters.epoch_slots
        packages = []
        with suppress(UnavailableError):
            known_slots = range(max(slots.start, first_slot), min(slots.stop, end_slot))
            async for guarantees, _ in listing.fetch_batches(known_slots):
                packages += await _check_certified(peers, guarantees)
        raise IncompleteListingError(packages, error) from error
    return await _list_confirmed(peers, core, slots)


async def _check_certified(
    peers: Peers, guarantees: dict[Position, Guarantee]
) -> list[ListedPackage]:
    parameters, counts = peers.network.parameters, await count_holders(peers, list(guarantees))
    return [ListedPackage(guarantees[p], c.decide_certified(parameters)) for p, c in counts.items()]


async def _list_confirmed(peers: Peers, core: int, slots: range) -> list[ListedPackage]:
    """Merges the seals of two thirds, as far as they reach, with the CE 208 pages."""
    parameters = peers.network.parameters
    current_slot, sealed_slots, sealed = parameters.get_current_slot(), range(0), set[Position]()
    # The local clock alone must not skip any of `slots` as expired.
    may_be_expired = slots.start < parameters.get_first_retained_slot(current_slot)
    if may_be_expired:
        current_slot = await fetch_confirmed_slot(peers)
    with suppress(UnavailableError):
        if not may_be_expired:
            current_slot = await fetch_confirmed_slot(peers)
        first_sealed_slot = max(slots.start, parameters.get_first_retained_slot(current_slot))
        remaining_slots = range(first_sealed_slot, slots.stop)
        later_slots = skip_expiring_slots(parameters, slots, current_slot)
        while scope := remaining_slots[: get_max_scope_slots(parameters, [core])]:
            closed = await fetch_closed_slots(peers, [core], scope, include_sealed=True)
            if closed.end_slot < min(scope.stop, later_slots.start):
                # The seal of an expiring slot is missing, so those slots need synced pages.
                first_sealed_slot, remaining_slots = later_slots.start, later_slots
                continue
            sealed_slots = range(first_sealed_slot, closed.end_slot)
            remaining_slots = remaining_slots[len(scope) :]
            sealed |= closed.positions
            if closed.end_slot < scope.stop:
                break

    packages: list[ListedPackage] = []
    async for part in _find_overtaken_ranges(peers, slots, current_slot):
        # The seal of an expired slot does not show whether its validator has compared that slot.
        async for guarantees, _ in Listing(peers, [core]).fetch_batches(part):
            packages += await _check_certified(peers, guarantees)
    slots = range(max(slots.start, parameters.get_first_retained_slot(current_slot)), slots.stop)
    async for guarantees, _ in Listing(peers, [core]).fetch_batches(slots, sealed_slots):
        sealed.difference_update(guarantees)
        packages += await _check_certified(peers, guarantees)
    packages += await _check_certified(peers, await fetch_sealed_guarantees(peers, core, sealed))
    return sorted(packages, key=lambda each: each.guarantee.report.position)


async def _find_overtaken_ranges(
    peers: Peers, slots: range, current_slot: int
) -> AsyncGenerator[range, None]:
    """Yields the parts of `slots` with packages that a jump of the network's time has overtaken."""
    parameters = peers.network.parameters
    end_slot = min(slots.stop, parameters.get_first_retained_slot(current_slot))
    if slots.start >= end_slot:
        return
    slots = range(max(slots.start, await fetch_first_stored_slot(peers, current_slot)), end_slot)
    max_length = parameters.get_retention_end_slot(0)
    while slots:
        # The slots that a jump leaves out are empty, and may be millions.
        if len(slots) > max_length:
            slots = await _skip_empty_slots(peers, slots)
        yield slots[:max_length]
        # Doubling bounds the number of ranges that invented entries can cause.
        slots, max_length = slots[max_length:], 2 * max_length


async def _skip_empty_slots(peers: Peers, slots: range) -> range:
    """Returns `slots` from the first in which any of two thirds lists a report."""

    async def request_first_slot(connection: Connection, _: Validator) -> int:
        page = await _request_page(connection, None, slots, None)
        return page[0].anchor_slot if page else slots.stop

    first_slots, count = [], peers.network.parameters.quorum - 1
    validators = await fetch_confirmed_validators(peers)
    async with aclosing(peers.poll_pooled(validators, request_first_slot, count)) as replies:
        async for first_slot in replies:
            first_slots.append(first_slot)
            if len(first_slots) == count:
                return range(min(first_slots), slots.stop)
    raise UnavailableError(
        f"{len(first_slots)} synced validators list the slots of {slots}, expected {count}"
    )


async def fetch_sealed_guarantees(
    peers: Peers, core: int, positions: set[Position]
) -> dict[Position, Guarantee]:
    """Returns the guarantees of `core` among `positions`, which may include false ones."""
    guarantees = await _poll_guarantees(peers, positions)
    return {p: g for p, g in guarantees.items() if p in positions and g.report.core == core}


async def _poll_guarantees(peers: Peers, positions: set[Position]) -> dict[Position, Guarantee]:
    parameters = peers.network.parameters
    guarantees: dict[Position, Guarantee] = {}
    if not positions:
        return guarantees

    async def request_missing(connection: Connection, validator: Validator) -> None:
        missing = positions - guarantees.keys()
        guarantees.update(await _request_guarantees(peers, missing, connection, validator))

    # Two thirds of the validators include an honest holder of every certified report.
    answer_count, required_count = 0, parameters.validator_count - parameters.max_faulty_count
    validators = await peers.fetch_current_validators()
    async with aclosing(peers.poll_pooled(validators, request_missing, required_count)) as replies:
        async for _ in replies:
            answer_count += 1
            if answer_count == required_count or positions <= guarantees.keys():
                return guarantees
    raise UnavailableError(f"{answer_count} synced validators answer, expected {required_count}")


async def _request_guarantees(
    peers: Peers, positions: Collection[Position], connection: Connection, _: Validator
) -> dict[Position, Guarantee]:
    hashes = [each.report_hash for each in positions]
    lookups = await request_lookups(peers, connection, KeyKind.REPORT_HASH, hashes)
    return {each.report.position: each for found in lookups for each in found}


async def _fetch_listed(
    peers: Peers, lister: Validator, positions: Sequence[Position]
) -> dict[Position, Guarantee]:
    """Asks `lister` for the guarantees of `positions`, and the others too if it is slow."""
    request = partial(_request_guarantees, peers, positions)

    async def fetch_from_others() -> dict[Position, Guarantee]:
        while True:
            await asyncio.sleep(_LOOKUP_HEDGE_DELAY_SECS)
            with suppress(UnavailableError):
                others = (each for each in await peers.fetch_current_validators() if each != lister)
                # One validator sends those that exist, so that a slow link carries them only twice.
                fetch = partial(peers.query_validator, request=request)
                [found] = await run_hedged(peers.sort_validators(others), fetch)
                return found | await _poll_guarantees(peers, set(positions) - found.keys())

    tasks = [
        asyncio.create_task(each)
        for each in (peers.query_validator(lister, request), fetch_from_others())
    ]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return done.pop().result()
    finally:
        await cancel_tasks(tasks)


async def request_unknown_guarantees(
    peers: Peers,
    connection: Connection,
    core: int,
    slot: int,
    is_unknown: Callable[[Position], bool],
) -> list[Guarantee]:
    """Returns the first guarantees of `core` and `slot` that one validator lists, synced or not."""
    page = await _request_page(connection, core, range(slot, slot + 1), None, needs_sync=False)
    hashes = [each.report_hash for each in page if is_unknown(each)][:_MAX_COPIED_COUNT]
    lookups = await request_lookups(peers, connection, KeyKind.REPORT_HASH, hashes)
    found = (each for guarantees in lookups for each in guarantees)
    return [each for each in found if (each.report.core, each.report.anchor_slot) == (core, slot)]


async def count_holders(
    peers: Peers, positions: Sequence[Position], *, needs_denials: bool = False
) -> dict[Position, HolderCount]:
    """Asks validators until the remaining ones cannot change which reports have a quorum.

    With `needs_denials`, it also waits while they could complete two thirds of denials.
    """
    parameters = peers.network.parameters
    counts = {position: HolderCount(0, parameters.validator_count) for position in positions}
    if not counts:
        return counts

    holders = await peers.fetch_holders(min(positions).anchor_slot)
    successors = {each.index: each.validator for each in holders if each.is_current}
    predecessors = [each for each in holders if not each.is_current]

    async def request_flags(connection: Connection, validator: Validator) -> list[bool]:
        held = await _request_held(positions, connection, validator)
        for holder in predecessors:
            if successors[holder.index] == validator and len(held) < len(counts):
                # Retired keys must not confirm a report that their successors have excluded.
                with suppress(CoreguardError):
                    listed = await select_listed(connection, sorted(counts.keys() - held))
                    if listed:
                        request = partial(_request_held, listed)
                        held |= await peers.query_validator(
                            holder.validator, request, _PREDECESSOR_TIMEOUT_SECS
                        )
        return [position in held for position in counts]

    validators = await peers.fetch_current_validators()
    with suppress(TimeoutError):
        async with (
            asyncio.timeout(None) as timeout,
            aclosing(peers.poll_pooled(validators, request_flags)) as replies,
        ):
            async for flags in replies:
                for count, is_held in zip(counts.values(), flags, strict=True):
                    count.minimum += is_held
                    count.maximum -= not is_held
                if all(each.decide_certified(parameters) is not None for each in counts.values()):
                    break
                if needs_denials and any(
                    c.minimum <= parameters.max_faulty_count < c.maximum for c in counts.values()
                ):
                    continue
                if not any(c.minimum < parameters.quorum <= c.maximum for c in counts.values()):
                    # Further answers can only turn an unknown result into a denial.
                    timeout.reschedule(asyncio.get_running_loop().time() + _STRAGGLER_TIMEOUT_SECS)
    unknown = [
        position
        for position, count in counts.items()
        if count.decide_certified(parameters) is None
        and get_settled_slot(parameters, position.anchor_slot) <= parameters.get_current_slot()
    ]
    for position in await _select_confirmed(peers, unknown):
        counts[position].is_confirmed = True
    return counts


async def _select_confirmed(peers: Peers, positions: Sequence[Position]) -> set[Position]:
    """Returns those for which more than a third have counted a quorum of holders (CE 243)."""
    if not positions:
        return set()
    parameters, counts = peers.network.parameters, Counter[Position]()
    validators = await peers.fetch_current_validators()
    request, answer_count = partial(_request_held, positions, kind=243), 0
    with suppress(TimeoutError):
        async with (
            asyncio.timeout(None) as timeout,
            aclosing(peers.poll_pooled(validators, request)) as replies,
        ):
            async for confirmed in replies:
                counts.update(confirmed)
                answer_count += 1
                if all(counts[each] > parameters.max_faulty_count for each in positions):
                    break
                if answer_count >= parameters.validator_count - parameters.max_faulty_count:
                    timeout.reschedule(asyncio.get_running_loop().time() + _STRAGGLER_TIMEOUT_SECS)
    return {position for position, count in counts.items() if count > parameters.max_faulty_count}


async def _request_held(
    positions: Sequence[Position], connection: Connection, _: Validator, kind: int = 232
) -> set[Position]:
    held: set[Position] = set()
    for start in range(0, len(positions), _MAX_CHECK_LENGTH):
        batch = positions[start : start + _MAX_CHECK_LENGTH]
        request = b"".join(map(Position.encode, batch))
        [reply] = await connection.send_request(kind, [request], 1, 2 + len(batch))
        flags = decode_exact(reply, Reader.read_blob)
        if len(flags) != len(batch) or max(flags) > 1:
            raise InvalidDataError(f"CE {kind} reply is not {len(batch)} booleans")
        held.update(compress(batch, flags))
    return held


async def select_listed(connection: Connection, positions: list[Position]) -> list[Position]:
    """Returns those of the ascending `positions` that a validator lists."""
    listed: list[Position] = []
    while positions:
        slots = range(positions[0].anchor_slot, positions[-1].anchor_slot + 1)
        page = await _request_page(connection, None, slots, None, needs_sync=False)
        listed += sorted(set(page).intersection(positions))
        end_slot = page[-1].anchor_slot if len(page) == _PAGE_LENGTH else slots.stop
        positions = [p for p in positions if p.anchor_slot >= max(end_slot, slots.start + 1)]
    return sorted(set(listed))


class Listing:
    """One pass over the guarantees of `cores`, restricted to positions that are `is_selected`.

    A validator's page counts only once each selected entry has a verified guarantee, so neither a
    false entry nor a crash between the two requests can hide a package. With `is_complete` false,
    one validator's page suffices unless it has an importer. With either flag false, the validators
    may have been replaced.
    """

    def __init__(
        self,
        peers: Peers,
        cores: Collection[int],
        is_selected: Callable[[Position], bool] = lambda _: True,
        *,
        is_complete: bool = True,
        is_final: bool = True,
    ) -> None:
        self._peers = peers
        self._parameters = peers.network.parameters
        self._cores = cores
        self._is_selected = is_selected
        self._is_complete = is_complete
        self._is_final = is_complete and is_final
        self._excluded_validators: set[Validator] = set()

    async def fetch_batches(
        self, slots: range, sealed_slots: range = range(0)
    ) -> AsyncGenerator[tuple[dict[Position, Guarantee], int], None]:
        """Yields the guarantees of whole anchor slots, ascending, and the end of those slots.

        The caller must complete `sealed_slots` from seals.
        """
        for part, lister_count in self._split_slots(slots, sealed_slots):
            # One unsure report of any core makes a page unsynced, which seals make up for.
            needs_sync = part.start not in sealed_slots
            fetch_pages = partial(self._fetch_pages, part, needs_sync=needs_sync)
            guarantees: dict[Position, Guarantee] = {}
            last_position = None
            while True:
                last_position = await self._add_page(
                    guarantees, fetch_pages, lister_count, last_position
                )
                end_slot = last_position.anchor_slot if last_position else part.stop
                positions = sorted(each for each in guarantees if each.anchor_slot < end_slot)
                yield {position: guarantees.pop(position) for position in positions}, end_slot
                if last_position is None:
                    break

    def _split_slots(self, slots: range, sealed_slots: range) -> Iterator[tuple[range, int]]:
        """Yields `slots` in ranges that CE 208 accepts, with their lister counts."""
        parameters = self._parameters
        # Two thirds include an honest holder of every certified report.
        count = parameters.quorum - 1 if self._is_complete else 1
        start_index = max(0, sealed_slots.start - slots.start)
        end_index = max(start_index, sealed_slots.stop - slots.start)
        step = _MAX_SCANNED_ENTRIES // parameters.core_count
        for part, lister_count in [
            (slots[:start_index], count),
            (slots[start_index:end_index], min(count, _MAX_SEALED_LISTER_COUNT)),
            (slots[end_index:], count),
        ]:
            for offset in range(0, len(part), step):
                yield part[offset : offset + step], lister_count

    async def _add_page(
        self,
        guarantees: dict[Position, Guarantee],
        fetch_pages: Callable[[int, Position | None], Awaitable[dict[Validator, list[Position]]]],
        lister_count: int,
        after: Position | None,
    ) -> Position | None:
        """Extends `guarantees`, and returns the position to continue after, if more may follow."""
        while True:
            pages, known_positions = await fetch_pages(lister_count, after), set(guarantees)
            full_pages = (page for page in pages.values() if len(page) == _PAGE_LENGTH)
            last = min((page[-1] for page in full_pages), default=None)
            for validator, page in pages.items():
                positions = [each for each in page if last is None or each <= last]
                try:
                    await self._add_guarantees(guarantees, validator, positions, last)
                except CoreguardError:
                    self._excluded_validators.add(validator)
                    break
            else:
                reports = [guarantees[each].report for each in guarantees.keys() - known_positions]
                has_importer = any(d.import_count for each in reports for d in each.digests)
                # A page that is full has only older packages.
                if last or not has_importer:
                    return last
                # Its exporter may have arrived after a page was read, or not yet at a sole lister.
                if not self._is_complete:
                    lister_count = self._parameters.quorum - 1

    async def _fetch_pages(
        self, slots: range, lister_count: int, after: Position | None, *, needs_sync: bool
    ) -> dict[Validator, list[Position]]:
        async def request_pages(
            connection: Connection, validator: Validator
        ) -> tuple[Validator, list[Position]]:
            pages = [
                await _request_page(connection, core, slots, after, needs_sync=needs_sync)
                for core in self._cores
            ]
            return validator, sorted({each for page in pages for each in page})[:_PAGE_LENGTH]

        peers, pages = self._peers, {}
        # An incomplete listing denies nothing, so it may come from replaced validators.
        validators = await (
            fetch_confirmed_validators(peers)
            if self._is_final
            else peers.fetch_current_validators()
        )
        validators = [each for each in validators if each not in self._excluded_validators]
        async with aclosing(peers.poll_pooled(validators, request_pages, lister_count)) as replies:
            async for validator, page in replies:
                pages[validator] = page
                if len(pages) == lister_count:
                    return pages
        raise UnavailableError(
            f"{len(pages)} synced validators list the slots of {slots}, expected {lister_count}"
        )

    async def _add_guarantees(
        self,
        guarantees: dict[Position, Guarantee],
        lister: Validator,
        page: Sequence[Position],
        last: Position | None,
    ) -> None:
        positions = [each for each in page if each not in guarantees and self._is_selected(each)]
        parameters, missing_count = self._parameters, 0
        for start in range(0, len(positions), _HEDGED_LOOKUP_LENGTH):
            batch = positions[start : start + _HEDGED_LOOKUP_LENGTH]
            found = await _fetch_listed(self._peers, lister, batch)
            # A liar can delay each batch until the hedge.
            missing_count += len(set(batch) - found.keys())
            if missing_count >= _HEDGED_LOOKUP_LENGTH:
                raise InvalidDataError(f"{missing_count} listed reports have no guarantee")
            # An older report may have expired by the lister's clock since it was listed. The next
            # page starts after `last`, so that must exist, or invented pages would never end.
            skew_slots = MAX_CLOCK_SKEW_MS // parameters.slot_ms + 1
            retained_slot = parameters.get_current_slot() + skew_slots
            for position in batch:
                end_slot = parameters.get_retention_end_slot(position.anchor_slot)
                if position in found and found[position].report.core in self._cores:
                    guarantees[position] = found[position]
                elif position == last or end_slot > retained_slot:
                    raise InvalidDataError(
                        f"listed report 0x{position.report_hash.hex()} has no matching guarantee"
                    )


async def _request_page(
    connection: Connection,
    core: int | None,
    slots: range,
    after: Position | None,
    *,
    needs_sync: bool = True,
) -> tuple[Position, ...]:
    request = encode_int(slots.start, 4) + encode_int(slots.stop, 4)
    request += encode_option(None if core is None else encode_int(core, 2))
    request += encode_option(after.encode() if after else None)
    [reply] = await connection.send_request(208, [request], 1, _MAX_PAGE_SIZE)
    is_synced, page = decode_exact(reply, lambda r: (r.read_tag(2), r.read_list(Position.read)))
    if needs_sync and not is_synced:
        raise UnavailableError(f"the validator has not synced the slots of {slots}")
    is_ascending = all(left < right for left, right in pairwise([after, *page] if after else page))
    if not is_ascending or any(position.anchor_slot not in slots for position in page):
        raise InvalidDataError(f"CE 208 page is not ascending inside {slots}")
    return page
