"""Decides between certified reports with one anchor slot and package hash.

Only colluding guarantors can cause them.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Sequence

from .bundle import fetch_bundle, verify_bundle
from .codec import Reader
from .cursor import Cursor
from .errors import InvalidDataError
from .listing import fetch_sealed_guarantees, list_packages
from .package import Package, read_bundle_header
from .peers import Peers
from .receipt import Guarantee
from .refine import can_refine, compute_report
from .report import Position, Report

_logger = logging.getLogger(__name__)


class ReturnedPackages:
    """The packages that a follower has returned, in the slots that can still gain a report."""

    def __init__(self, peers: Peers, initial_cursor: Cursor) -> None:
        self._peers = peers
        # It has the report hashes of earlier runs, but no package hashes.
        self._initial_cursor = initial_cursor
        self._hashes_by_slot: dict[int, set[bytes]] = {}
        self._disputed: set[Position] = set()

    def add_report(self, report: Report) -> bool:
        """Records that `report` is returned, and returns whether its package is disputed."""
        self._hashes_by_slot.setdefault(report.anchor_slot, set()).add(report.package_hash)
        return report.position in self._disputed

    def remove_finished_slots(self, cursor: Cursor) -> None:
        for slot in self._hashes_by_slot.keys() - {each.anchor_slot for each in cursor.undecided}:
            if slot < cursor.boundary.anchor_slot:
                del self._hashes_by_slot[slot]

    async def select_reports(self, guarantees: Sequence[Guarantee]) -> list[Guarantee]:
        """Omits the provably false ones among those of one slot that repeat a package hash."""
        if not guarantees:
            return []
        slot = guarantees[0].report.anchor_slot
        counts = Counter(each.report.package_hash for each in guarantees)
        counts.update(self._hashes_by_slot.get(slot, ()))
        for core in {each.report.core for each in guarantees}:
            counts.update(await self._fetch_earlier_hashes(core, slot))
        accepted, self._disputed = [], set()
        for guarantee in guarantees:
            report = guarantee.report
            if counts[report.package_hash] > 1:
                _logger.warning("package 0x%s is disputed", report.package_hash.hex())
                self._disputed.add(report.position)
                if await self._is_proven_false(report):
                    continue
            accepted.append(guarantee)
        return accepted

    async def _fetch_earlier_hashes(self, core: int, slot: int) -> set[bytes]:
        """Returns the hashes of the packages of `core` and `slot` that earlier runs have passed."""
        cursor = self._initial_cursor
        if Position(slot) < cursor.boundary:
            # A request for a single slot would ask the validators for an outcome.
            listed = await list_packages(self._peers, core, range(slot, slot + 2))
            guarantees = {each.guarantee.report.position: each.guarantee for each in listed}
        else:
            positions = {each for each in cursor.finished if each.anchor_slot == slot}
            guarantees = await fetch_sealed_guarantees(self._peers, core, positions)
        return {
            guarantee.report.package_hash
            for position, guarantee in guarantees.items()
            if position.anchor_slot == slot
            and not cursor.is_new(position)
            and position not in cursor.undecided
        }

    async def _is_proven_false(self, report: Report) -> bool:
        """Python runs no PVM program, so it cannot refute the result of one."""
        peers = self._peers
        encoding = await fetch_bundle(peers, await peers.fetch_holders(report.anchor_slot), report)
        try:
            bundle = verify_bundle(peers.network, report, encoding)
        except InvalidDataError:
            return True
        reader = Reader(encoding)
        header = read_bundle_header(reader, peers.network, report.package_hash)
        if not can_refine(header):
            return not report.matches_package(header)
        package = Package(header.core, encoding[: reader.offset], b"".join(bundle.extrinsics))
        inputs = (package, header, bundle.imports, dict(report.mappings), None, None)
        return report != await asyncio.to_thread(compute_report, peers.network.parameters, *inputs)
