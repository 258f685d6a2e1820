"""Returns each certified package of some cores once: "Follow cores" in docs/protocol.md."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from itertools import groupby
from typing import Self

from .clock import fetch_confirmed_slot, sync_clock
from .cursor import Cursor
from .deferral import DeferredImporters
from .disputes import ReturnedPackages
from .errors import ExpiredCursorError, UnavailableError
from .listing import Listing, count_holders
from .lookup import fetch_guarantee
from .order import sort_by_imports
from .peers import Peers
from .receipt import Guarantee
from .repetitions import check_repetitions
from .report import Position
from .seals import (
    ClosedSlots,
    fetch_closed_slots,
    get_max_scope_slots,
    get_settled_slot,
    skip_expiring_slots,
)

_logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECS = 0.1
_IDENTIFICATION_TIMEOUT_SECS = 2.0
_MAX_IDENTIFIED_COUNT = 16
# Liars can list reports that do not exist. The boundary waits rather than record more of them.
_MAX_UNDECIDED_COUNT = 4096
# Guarantors get this fraction of the retention to return with the shards of an uncertified report.
_ABANDONED_RETENTION_DIVISOR = 8
# Repair can certify a report at any time, so a denial holds for its expiry only if it is at most
# this many slots and this long before. That covers the last passes, even with timeouts.
_MAX_DENIAL_AGE_SLOTS = 16
_MAX_PASS_DURATION_MS = 30_000


class Follower:
    """An endless asynchronous iterator over verified guarantees: past packages, then live ones.

    It retries while validators fail, and raises only `ExpiredCursorError`. Cancelling `anext`
    loses nothing.
    """

    def __init__(self, peers: Peers, cursor: Cursor) -> None:
        cursor.check_network(peers.network)
        self._peers = peers
        self._parameters = peers.network.parameters
        self._cursor = cursor
        self._returned = ReturnedPackages(peers, cursor)
        self._is_disputed = False
        # Undecided positions whose shards two thirds lacked at the last check, with its slot.
        self._uncertified: dict[Position, int] = {}
        self._last_identified_position = Position(0)
        # A new cursor has no claim to the packages before this slot, which expire while it starts.
        self._first_required_slot = 0
        # That start lasts until its first batch is listed, however long the listing takes.
        self._is_starting = cursor.get_required_slot() is None and not cursor.undecided
        # The first anchor slot that the last pass found unsettled, or with an unconfirmed package.
        self._first_waiting_slot = 0
        self._next_revisited_slot = 0
        # How far the local clock was ahead of the validators' in the last complete pass.
        self._clock_lead_slots = 0
        self._guarantees = self._run_passes()

    @property
    def cursor(self) -> Cursor:
        """Resumes after the last package that was returned."""
        return self._cursor

    @property
    def is_disputed(self) -> bool:
        """Whether colluding guarantors had another report of the last package certified.

        Reports that are proven false are omitted. A package hash repeats only with this flag.
        """
        return self._is_disputed

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Guarantee:
        try:
            guarantee = await anext(self._guarantees)
        except BaseException:
            # Any exception ends a generator. `_cursor` has all the state that a new one needs.
            self._guarantees = self._run_passes()
            raise
        self._cursor = self._cursor.mark_done(guarantee.report.position)
        self._is_disputed = self._returned.add_report(guarantee.report)
        return guarantee

    async def _run_passes(self) -> AsyncIterator[Guarantee]:
        """Runs one complete pass per slot. Those in between ask one lister and settle nothing."""
        complete_pass_time = time.monotonic()
        while True:
            is_complete = time.monotonic() >= complete_pass_time
            try:
                async for guarantee in self._run_pass(is_complete=is_complete):
                    yield guarantee
            except UnavailableError as error:
                level = logging.WARNING if is_complete else logging.INFO
                _logger.log(level, "the follower will retry: %s", error)
            if is_complete:
                complete_pass_time = time.monotonic() + self._parameters.slot_ms / 1000
            await asyncio.sleep(_POLL_INTERVAL_SECS)

    async def _run_pass(self, *, is_complete: bool) -> AsyncIterator[Guarantee]:
        """Lists one scope of seals at a time, so that the boundary keeps up with the listing."""
        parameters, has_closed_scope = self._parameters, True
        while has_closed_scope:
            # Only a confirmed slot may move the boundary: the local clock can be ahead.
            confirmed_slot = None
            if is_complete:
                try:
                    confirmed_slot = await self._apply_retention()
                except UnavailableError as error:
                    _logger.warning("the follower will retry: %s", error)
                    await sync_clock(self._peers)
            current_slot = (
                parameters.get_current_slot() if confirmed_slot is None else confirmed_slot
            )
            cursor, end_slot = self._cursor, parameters.get_anchor_end_slot()
            start = max(
                cursor.boundary.anchor_slot, parameters.get_first_retained_slot(current_slot)
            )
            scope = range(start, end_slot)[: get_max_scope_slots(parameters, cursor.cores)]
            closed, first_sealed_slot = ClosedSlots(0, frozenset()), 0
            if confirmed_slot is not None:
                with suppress(UnavailableError):
                    closed, first_sealed_slot = await self._fetch_seals(scope, confirmed_slot)
                async for guarantee in self._resolve_undecided(confirmed_slot):
                    yield guarantee
            has_closed_scope = scope.stop <= closed.end_slot < end_slot
            slots = scope if has_closed_scope else range(start, end_slot)
            if cursor.get_required_slot() is None:
                self._first_required_slot = skip_expiring_slots(
                    parameters, slots, current_slot
                ).start
            self._first_waiting_slot = current_slot - get_settled_slot(parameters, 0)
            async for guarantee in self._list_slots(
                slots, closed, first_sealed_slot, is_complete=is_complete
            ):
                yield guarantee
            if is_complete and not self._cursor.has_advanced:
                # Without a quorum the boundary stays, but the expiry of these slots skips nothing.
                self._first_required_slot = max(self._first_required_slot, self._first_waiting_slot)
            has_closed_scope &= self._cursor.boundary.anchor_slot >= scope.stop

    async def _fetch_seals(self, scope: range, confirmed_slot: int) -> tuple[ClosedSlots, int]:
        """Returns the closed slots of `scope`, and the first slot for which few listers suffice."""
        peers, cores = self._peers, self._cursor.cores
        later_slots = skip_expiring_slots(self._parameters, scope, confirmed_slot)
        if max(self._first_required_slot, scope.start) >= later_slots.start:
            return await fetch_closed_slots(peers, cores, later_slots), 0
        # Without their seals, expiring slots need synced pages, which one unsure report prevents.
        # This close to the expiry, a report that two thirds lack needs no exclusion by a quorum.
        expiring_slots = scope[: later_slots.start - scope.start]
        sealed = await fetch_closed_slots(peers, cores, expiring_slots, include_sealed=True)
        closed = await fetch_closed_slots(peers, cores, later_slots)
        if sealed.end_slot < expiring_slots.stop:
            return closed, later_slots.start
        return ClosedSlots(closed.end_slot, closed.positions | sealed.positions), 0

    async def _list_slots(
        self, slots: range, closed: ClosedSlots, first_sealed_slot: int, *, is_complete: bool
    ) -> AsyncIterator[Guarantee]:
        cursor, closed_end_slot = self._cursor, closed.end_slot
        listing = Listing(self._peers, cursor.cores, cursor.is_new, is_complete=is_complete)
        sealed_positions = sorted(closed.positions, reverse=True)
        deferred = DeferredImporters(self._peers, self._clock_lead_slots)
        sealed_slots = range(first_sealed_slot, closed_end_slot)
        async for guarantees, end_slot in listing.fetch_batches(slots, sealed_slots):
            # The caller may have paused since the previous batch for longer than retention.
            expired_slot = self._find_expired_slot(self._parameters.get_current_slot())
            if expired_slot is not None or (self._is_starting and self._cursor.has_advanced):
                await self._apply_retention()
            self._is_starting &= not guarantees and end_slot <= self._first_required_slot
            # A report that the listing lacks may still be certified, unless a quorum excludes it.
            while sealed_positions and sealed_positions[-1].anchor_slot < end_slot:
                position = sealed_positions.pop()
                if position in guarantees or not self._cursor.is_new(position):
                    continue
                if len(self._cursor.undecided) < _MAX_UNDECIDED_COUNT:
                    self._cursor = self._cursor.mark_undecided(position)
                else:
                    closed_end_slot = min(closed_end_slot, position.anchor_slot)
            async for guarantee in self._select_certified(guarantees, closed_end_slot, deferred):
                yield guarantee
            self._cursor = self._cursor.advance_boundary(min(end_slot, closed_end_slot))

    async def _apply_retention(self) -> int:
        """Drops what has expired by a quorum's floors, and returns the slot of those floors."""
        confirmed_slot = await fetch_confirmed_slot(self._peers, needs_quorum=True)
        self._clock_lead_slots = self._parameters.get_current_slot() - confirmed_slot
        first_required_slot = skip_expiring_slots(self._parameters, range(0), confirmed_slot).start
        if self._is_starting:
            self._first_required_slot = first_required_slot
        if (expired_slot := self._find_expired_slot(confirmed_slot)) is not None:
            first_slot = self._parameters.get_first_retained_slot(confirmed_slot)
            raise ExpiredCursorError(expired_slot, self._cursor.skip_expired_reports(first_slot))
        if not self._cursor.has_advanced:
            self._first_required_slot = first_required_slot
            # A later `from_slot` selects no expiring slot, so each of its packages is required.
            self._is_starting &= self._cursor.boundary.anchor_slot <= first_required_slot
            cursor = self._cursor.advance_boundary(
                self._parameters.get_first_retained_slot(confirmed_slot)
            )
            self._cursor = replace(cursor, has_advanced=True)
        self._returned.remove_finished_slots(self._cursor)
        for position in self._cursor.undecided:
            if self._parameters.get_retention_end_slot(position.anchor_slot) <= confirmed_slot:
                self._cursor = self._cursor.mark_done(position)
        return confirmed_slot

    def _find_expired_slot(self, slot: int) -> int | None:
        """Returns an anchor slot that has expired in `slot`, and may have had another package."""
        get_end_slot = self._parameters.get_retention_end_slot
        max_age_slots = _MAX_DENIAL_AGE_SLOTS + _MAX_PASS_DURATION_MS // self._parameters.slot_ms
        slots = [
            each.anchor_slot
            for each in self._cursor.undecided
            if each not in self._uncertified
            or self._uncertified[each] + max_age_slots < get_end_slot(each.anchor_slot)
        ]
        slots = [each for each in slots if each >= self._first_required_slot]
        if (required_slot := self._cursor.get_required_slot()) is not None:
            slots.append(max(required_slot, self._first_required_slot))
        return min((each for each in slots if get_end_slot(each) <= slot), default=None)

    async def _drop_excluded(self, confirmed_slot: int) -> None:
        """Drops the undecided reports that a quorum has excluded, one scope per call."""
        parameters, cores = self._parameters, self._cursor.cores
        first_slot = skip_expiring_slots(parameters, range(0), confirmed_slot).start
        slots = {
            each.anchor_slot for each in self._cursor.undecided if each.anchor_slot >= first_slot
        }
        if not slots:
            return
        start = min(
            (slot for slot in slots if slot >= self._next_revisited_slot), default=min(slots)
        )
        scope = range(start, max(slots) + 2)[: get_max_scope_slots(parameters, cores)]
        # A request for a single slot asks the validators for an outcome. If no builder does, an
        # abandoned report stays in the cursor, and ends a follower that is stopped when it expires.
        delay_slots = parameters.retention_slots // _ABANDONED_RETENTION_DIVISOR
        if confirmed_slot >= get_settled_slot(parameters, start) + delay_slots and all(
            each.anchor_slot != start for each in self._cursor.undecided - self._uncertified.keys()
        ):
            scope = scope[:1]
        closed = await fetch_closed_slots(self._peers, cores, scope)
        self._next_revisited_slot = max(closed.end_slot, start + 1)
        for position in self._cursor.undecided - closed.positions:
            if start <= position.anchor_slot < closed.end_slot:
                self._cursor = self._cursor.mark_done(position)

    async def _drop_unselected(self, positions: Sequence[Position]) -> None:
        """Drops a report that the cursor does not select: seals list unsure ones of any core.

        Liars can invent `positions`, so each call looks up only the next few.
        """

        async def identify_report(position: Position) -> None:
            with suppress(UnavailableError, TimeoutError):
                validators = await self._peers.fetch_current_validators()
                async with asyncio.timeout(_IDENTIFICATION_TIMEOUT_SECS):
                    guarantee = await fetch_guarantee(self._peers, validators, position.report_hash)
                if not self._cursor.is_selected(guarantee.report):
                    self._cursor = self._cursor.mark_done(position)

        last_position = self._last_identified_position
        ordered = sorted(positions, key=lambda each: (each <= last_position, each))
        if batch := ordered[:_MAX_IDENTIFIED_COUNT]:
            self._last_identified_position = batch[-1]
            await asyncio.gather(*map(identify_report, batch))

    async def _resolve_undecided(self, confirmed_slot: int) -> AsyncIterator[Guarantee]:
        peers, parameters, guarantees = self._peers, self._parameters, []
        start_slot = parameters.get_current_slot()
        with suppress(UnavailableError):
            await self._drop_excluded(confirmed_slot)
        counts = await count_holders(peers, sorted(self._cursor.undecided), needs_denials=True)
        # Validators deny what has expired meanwhile, so the earlier result stands for that.
        end_slot = confirmed_slot + parameters.get_current_slot() - start_slot
        reliable_slot = skip_expiring_slots(parameters, range(0), end_slot).start
        self._uncertified = {
            position: slot
            for position, slot in self._uncertified.items()
            if position in counts and position.anchor_slot < reliable_slot
        } | {
            position: confirmed_slot
            for position, count in counts.items()
            if position.anchor_slot >= reliable_slot and count.decide_certified(parameters) is False
        }
        unconfirmed = {p for p, count in counts.items() if not count.decide_certified(parameters)}
        await self._drop_unselected(sorted(unconfirmed - self._uncertified.keys()))
        for position, count in counts.items():
            # Repair may certify the others at any time during retention.
            if not count.decide_certified(parameters):
                continue
            validators = await peers.fetch_current_validators()
            guarantee = await fetch_guarantee(peers, validators, position.report_hash)
            if self._cursor.is_selected(guarantee.report):
                guarantees.append(guarantee)
            else:
                self._cursor = self._cursor.mark_done(position)
        repetitions = await check_repetitions(peers, [each.report for each in guarantees])
        for _, group in groupby(guarantees, lambda each: each.report.anchor_slot):
            for guarantee in await self._prepare_slot(list(group), repetitions):
                yield guarantee

    async def _select_certified(
        self,
        guarantees: Mapping[Position, Guarantee],
        closed_end_slot: int,
        deferred: DeferredImporters,
    ) -> AsyncIterator[Guarantee]:
        candidates = [p for p, each in guarantees.items() if self._cursor.has_builder(each.report)]
        counts = await count_holders(self._peers, candidates)
        reports = [
            guarantees[position].report
            for position, count in counts.items()
            if count.decide_certified(self._parameters)
        ]
        repetitions = await check_repetitions(self._peers, reports)
        for slot, positions in groupby(guarantees, lambda position: position.anchor_slot):
            # Advancing at each slot keeps `Cursor.finished` short while catching up.
            self._cursor = self._cursor.advance_boundary(min(slot, closed_end_slot))
            certified = []
            for position in positions:
                if position not in counts:
                    self._cursor = self._cursor.mark_done(position)
                elif counts[position].decide_certified(self._parameters):
                    certified.append(guarantees[position])
                elif slot < closed_end_slot:
                    self._cursor = self._cursor.mark_undecided(position)
                elif (
                    slot >= self._first_required_slot
                    and counts[position].decide_certified(self._parameters) is None
                ):
                    self._first_waiting_slot = min(self._first_waiting_slot, slot)
            # The boundary passes a closed slot, so that must leave no package to a later pass.
            if slot >= closed_end_slot:
                certified = await deferred.select_ready(certified, guarantees, self._cursor)
            for guarantee in await self._prepare_slot(certified, repetitions):
                yield guarantee

    async def _prepare_slot(
        self, guarantees: Sequence[Guarantee], repetitions: Mapping[Position, bool | None]
    ) -> list[Guarantee]:
        """Orders the certified packages of one anchor slot, without false reports of a dispute."""
        accepted = await self._returned.select_reports(guarantees, repetitions)
        ordered = await sort_by_imports(self._peers, accepted, self._cursor)
        for position in {g.report.position for g in guarantees} - {
            g.report.position for g in accepted
        }:
            self._cursor = self._cursor.mark_done(position)
        return ordered
