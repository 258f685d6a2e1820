"""Defers a certified importer while its exporter is only guaranteed.

An importer waits only for its own builder's packages, and only until its anchor slot is settled.
"""

import asyncio
from collections.abc import Collection, Mapping, Sequence
from contextlib import aclosing, suppress

from .cursor import Cursor
from .listing import request_unknown_guarantees
from .network import Validator
from .order import fetch_retained_header, has_earlier_exporter, may_import_any
from .package import PackageHeader, compute_authorizer_hash
from .peers import Peers
from .receipt import Guarantee
from .report import Position, Report
from .seals import get_settled_slot
from .transport import Connection

# Two of a group's three guarantors sign a report, so any two answers include a signer's.
_GROUP_ANSWER_COUNT = 2
_GROUP_TIMEOUT_SECS = 2.0


class DeferredImporters:
    """The packages that one listing, in ascending anchor slots, leaves to a later one."""

    def __init__(self, peers: Peers, clock_lead_slots: int) -> None:
        self._peers = peers
        self._local_slot = peers.network.parameters.get_current_slot()
        self._current_slot = self._local_slot - clock_lead_slots
        self._reports: list[Report] = []

    async def select_ready(
        self, certified: list[Guarantee], listed: Mapping[Position, Guarantee], cursor: Cursor
    ) -> list[Guarantee]:
        """Omits those of one slot that import from an uncertified or a deferred package."""
        peers, reports = self._peers, [each.report for each in certified]
        if not any(digest.import_count for each in reports for digest in each.digests):
            return certified
        slot = reports[0].anchor_slot
        if self._current_slot >= get_settled_slot(peers.network.parameters, slot):
            return certified
        known = {each for each in listed if each.anchor_slot == slot and not cursor.is_done(each)}
        uncertified = [listed[p].report for p in known - {each.position for each in reports}]
        uncertified += await self._list_at_guarantors(slot, known, cursor)
        importers = [
            (each.report, header)
            for each in certified
            if may_import_any(each.report, [*uncertified, *self._reports])
            and (header := await fetch_retained_header(peers, each))
        ]
        for report, header in importers:
            for key, is_by_package in _match_imports(header, uncertified):
                # An uncertified package that repeats an earlier root may descend from `report`.
                if is_by_package or not await has_earlier_exporter(peers, key, reports, cursor):
                    self._reports.append(report)
                    break
        while descendants := [
            report
            for report, header in importers
            if report not in self._reports and _match_imports(header, self._reports)
        ]:
            self._reports += descendants
        return [each for each in certified if each.report not in self._reports]

    async def _list_at_guarantors(
        self, slot: int, known: Collection[Position], cursor: Cursor
    ) -> list[Report]:
        """Other validators list a package only once their shard has arrived."""
        peers, network = self._peers, self._peers.network
        reports: list[Report] = []

        async def request_page(connection: Connection, core: int) -> list[Guarantee]:
            return await request_unknown_guarantees(
                peers, connection, core, slot, lambda p: p not in known and not cursor.is_done(p)
            )

        async def list_group(core: int, group: Sequence[Validator]) -> None:
            poll = peers.poll_pooled(group, lambda connection, _: request_page(connection, core))
            with suppress(TimeoutError):
                async with asyncio.timeout(_GROUP_TIMEOUT_SECS), aclosing(poll):
                    for _ in range(_GROUP_ANSWER_COUNT):
                        reports.extend([each.report for each in await anext(poll, [])])

        end_slot = (await peers.fetch_current_epoch() + 1) * network.parameters.epoch_slots
        end_slot = min(end_slot, max(slot, self._local_slot, self._current_slot) + 1)
        groups = {
            (core, tuple(network.get_guarantors(core, signing_slot).values()))
            for signing_slot in network.parameters.get_signing_window(slot)
            if signing_slot < end_slot
            for core in cursor.cores
        }
        await asyncio.gather(*(list_group(*each) for each in groups))
        return reports


def _match_imports(header: PackageHeader, exporters: Sequence[Report]) -> set[tuple[bytes, bool]]:
    """Returns `source` and `is_by_package` of the imports from its builder's `exporters`."""
    return {(each.source, each.is_by_package) for each in header.imports} & {
        key
        for each in exporters
        if header.builder
        and each.authorizer_hash == compute_authorizer_hash(each.core, header.builder)
        for key in ((each.package_hash, True), (each.segments_root, False))
    }
