"""Decides between certified reports with one package hash.

Only colluding guarantors can cause them.
"""

import logging
from collections import Counter
from collections.abc import Mapping, Sequence

from .clock import fetch_confirmed_slot
from .cursor import Cursor
from .errors import BusyError, InvalidDataError, UnavailableError
from .listing import fetch_sealed_guarantees, list_packages
from .peers import Peers
from .receipt import Guarantee
from .refutation import check_reproduced
from .report import Position, Report
from .search import fetch_header, refute_mapping
from .survey import Survey

_logger = logging.getLogger(__name__)

# The first lookup of a parent may fail in an outage that ends before it is detected.
_LOOKUP_ATTEMPT_COUNT = 2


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

    async def select_reports(
        self, guarantees: Sequence[Guarantee], repetitions: Mapping[Position, bool | None]
    ) -> list[Guarantee]:
        """Omits the provably false ones among those of one slot that repeat a package hash.

        `repetitions` is the result of `check_repetitions`.
        """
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
            is_repeated = repetitions[report.position]
            if is_repeated is not False and await self._is_refuted(guarantee):
                continue
            if is_repeated:
                self._disputed.add(report.position)
            if counts[report.package_hash] > 1:
                _logger.warning("package 0x%s is disputed", report.package_hash.hex())
                self._disputed.add(report.position)
                if await _is_false_report(self._peers, report):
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
            if position.anchor_slot == slot and cursor.is_done(position)
        }

    async def _is_refuted(self, guarantee: Guarantee) -> bool:
        """Returns whether the package is not in the report's bundle, or contradicts the report."""
        peers, report = self._peers, guarantee.report
        holders = await peers.fetch_holders(report.anchor_slot)
        try:
            return not report.matches_package(await fetch_header(peers, holders, guarantee))
        except InvalidDataError:
            return True
        except UnavailableError:
            end_slot = peers.network.parameters.get_retention_end_slot(report.anchor_slot)
            if await fetch_confirmed_slot(peers) < end_slot:
                raise
            return False


async def _is_false_report(peers: Peers, report: Report) -> bool:
    """Refine alone would reproduce a false mapping, since it takes the mappings from `report`."""
    if await check_reproduced(peers, report) is False:
        return True
    for package_hash, root in report.mappings:
        if await _is_false_mapping(peers, package_hash, root):
            return True
    return False


async def _is_false_mapping(peers: Peers, package_hash: bytes, root: bytes) -> bool:
    """Raises `UnavailableError` in an outage, so that the follower retries.

    A parent that is uncertified or has expired proves nothing, and must not block the follower.
    """
    parameters = peers.network.parameters
    for _ in range(_LOOKUP_ATTEMPT_COUNT):
        try:
            return await refute_mapping(peers, package_hash, root)
        except BusyError:
            raise
        except UnavailableError:
            holders = await peers.fetch_holders(parameters.get_current_slot())
            survey = Survey(peers, holders, package_hash)
            await survey.fetch_pages()
            if len(survey.get_pending_indices(0)) > parameters.max_faulty_count:
                raise
    return False
