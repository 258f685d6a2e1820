"""Finds a package's report by its package hash, which any two guarantors can repeat.

A quorum holds a certified report. With at most a third of the validators faulty, more than a third
therefore list it, and any two thirds include one of those. See "Repeated keys" in docs/protocol.md.
"""

import asyncio
from collections.abc import Iterable, Sequence
from contextlib import aclosing, suppress
from functools import partial

from .bundle import fetch_bundle
from .errors import InvalidDataError, UnavailableError
from .hedging import run_hedged
from .limits import MAX_PACKAGE_SIZE
from .lookup import fetch_guarantee, request_guarantees
from .network import Validator
from .package import PackageHeader, decode_bundle_header
from .peers import Holder, Peers
from .receipt import Guarantee
from .refutation import check_reproduced
from .report import Position, Report
from .survey import Survey
from .transport import Connection

# Guarantors can dispute each package of a chain, and each such dispute nests a further search.
_MAX_DISPUTE_COUNT = 100
# Ends the refining of a long chain of ancestors.
_ANCESTORS_TIMEOUT_SECS = 240


class _Ancestors:
    """What all candidates and nested disputes of one search share, so that none repeats it."""

    def __init__(self) -> None:
        self.reproduced_reports: dict[bytes, Report | None] = {}
        self.dispute_count = 0
        self.deadline = asyncio.get_running_loop().time() + _ANCESTORS_TIMEOUT_SECS


async def find_guarantee(peers: Peers, package_hash: bytes) -> Guarantee:
    return await _search_guarantee(peers, package_hash, _Ancestors())


async def refute_mapping(peers: Peers, package_hash: bytes, root: bytes) -> bool:
    """Returns whether refine proves that the package has another segments root than `root`."""
    ancestors = _Ancestors()
    parent = (await _search_guarantee(peers, package_hash, ancestors)).report
    if parent.segments_root == root or not await check_reproduced(peers, parent):
        return False
    return await _prove_mappings(peers, parent, ancestors)


async def _search_guarantee(peers: Peers, package_hash: bytes, ancestors: _Ancestors) -> Guarantee:
    """Runs a lookup, and a survey unless over a third of the indices return one sole report."""
    parameters = peers.network.parameters
    first_slot = parameters.get_first_retained_slot(parameters.get_current_slot())
    holders = await peers.fetch_holders(first_slot)
    pending_validators = {holder.validator for holder in holders if holder.is_current}
    confirming_validators: set[Validator] = set()
    guarantees: dict[bytes, Guarantee] = {}

    async def look_up_package(connection: Connection, validator: Validator) -> None:
        for guarantee in await request_guarantees(peers, connection, package_hash):
            guarantees.setdefault(guarantee.report.hash, guarantee)
            confirming_validators.add(validator)
        pending_validators.discard(validator)

    def is_confirmed() -> bool:
        indices = {each.index for each in holders if each.validator in confirming_validators}
        return len(guarantees) == 1 and len(indices) > parameters.max_faulty_count

    validators, has_reply = dict.fromkeys(holder.validator for holder in holders), False
    async with aclosing(peers.poll_validators(validators, look_up_package)) as replies:
        async for _ in replies:
            has_reply = True
            if len(pending_validators) <= parameters.max_faulty_count:
                if not guarantees:
                    raise UnavailableError(f"package 0x{package_hash.hex()} is unknown")
                if len(guarantees) > 1 or is_confirmed():
                    break
    # By a wrong clock, or after a jump of the network's time, an older package is still stored.
    anchor_slot = min((each.report.anchor_slot for each in guarantees.values()), default=first_slot)
    is_sole_report = is_confirmed()
    if anchor_slot < first_slot:
        holders = await peers.fetch_holders(anchor_slot)
    if is_sole_report:
        [guarantee] = guarantees.values()
        with suppress(InvalidDataError):
            if guarantee.report.matches_package(await fetch_header(peers, holders, guarantee)):
                return guarantee
        raise UnavailableError(
            f"package 0x{package_hash.hex()} is unknown: its only report is false"
        )
    try:
        return await _ReportSelector(peers, holders, package_hash, ancestors).select_guarantee()
    except UnavailableError as error:
        if not has_reply:
            raise UnavailableError(
                f"no validator answered the lookup of package 0x{package_hash.hex()}; check the "
                "network, or pass bootstrap_peers if its first validators have moved or left"
            ) from error
        problem = "conflicting reports" if len(guarantees) > 1 else "too few reachable holders"
        raise UnavailableError(f"package 0x{package_hash.hex()} has {problem}: {error}") from error


async def fetch_header(
    peers: Peers, holders: Iterable[Holder], guarantee: Guarantee
) -> PackageHeader:
    """Fetches the package that `guarantee` names from a guarantor (CE 247), or else from shards."""
    report = guarantee.report

    async def request_header(connection: Connection, _: Validator) -> PackageHeader:
        request = report.package_hash + report.erasure_root
        [package] = await connection.send_request(247, [request], 1, MAX_PACKAGE_SIZE)
        return decode_bundle_header(peers.network, package, report.package_hash)

    guarantors = peers.network.get_guarantors(report.core, guarantee.slot).values()
    rebuild = partial(_rebuild_header, peers, list(holders), report)
    return await peers.query_or_rebuild(guarantors, request_header, rebuild)


async def _rebuild_header(peers: Peers, holders: Iterable[Holder], report: Report) -> PackageHeader:
    bundle = await fetch_bundle(peers, holders, report)
    return decode_bundle_header(peers.network, bundle, report.package_hash)


async def _resolve_dispute(
    peers: Peers, guarantees: Sequence[Guarantee], ancestors: _Ancestors
) -> Guarantee:
    """Returns the only unrefuted one, or one that is reproduced and has proven mappings."""
    ancestors.dispute_count += 1
    if ancestors.dispute_count > _MAX_DISPUTE_COUNT:
        raise UnavailableError(f"over {_MAX_DISPUTE_COUNT} packages of its chain are disputed")
    unrefuted = []
    for guarantee in guarantees:
        is_reproduced = None
        with suppress(UnavailableError):
            is_reproduced = await check_reproduced(peers, guarantee.report)
        if is_reproduced and not guarantee.report.mappings:
            return guarantee
        if is_reproduced is not False:
            unrefuted.append((guarantee, is_reproduced))
    for guarantee, is_reproduced in unrefuted:
        with suppress(UnavailableError):
            if len(unrefuted) == 1 or (
                is_reproduced and await _prove_mappings(peers, guarantee.report, ancestors)
            ):
                return guarantee
    raise UnavailableError(f"guarantors of core {guarantees[0].report.core} signed two reports")


async def _prove_mappings(peers: Peers, report: Report, ancestors: _Ancestors) -> bool:
    """Refines every ancestor by hash.

    A sole report of one proves nothing, since the correct one may never have been certified.
    """
    pending, visited = list(report.mappings), set(report.mappings)
    reproduced_reports = ancestors.reproduced_reports
    while pending and asyncio.get_running_loop().time() < ancestors.deadline:
        package_hash, root = pending.pop(0)
        if package_hash not in reproduced_reports:
            found = (await _search_guarantee(peers, package_hash, ancestors)).report
            is_reproduced = await check_reproduced(peers, found)
            reproduced_reports[package_hash] = found if is_reproduced else None
        parent = reproduced_reports[package_hash]
        if parent is None or parent.segments_root != root:
            return False
        pending += set(parent.mappings) - visited
        visited.update(parent.mappings)
    return not pending


class _ReportSelector:
    """Compares the reports of a survey with the package itself."""

    def __init__(
        self, peers: Peers, holders: Sequence[Holder], package_hash: bytes, ancestors: _Ancestors
    ) -> None:
        self._ancestors = ancestors
        self._peers = peers
        self._package_hash = package_hash
        self._survey = Survey(peers, holders, package_hash)
        self._guarantees: dict[Position, Guarantee] = {}

    async def select_guarantee(self) -> Guarantee:
        header = await self._find_header()
        while True:
            try:
                return await self._find_sole_match(header)
            except UnavailableError:
                if not await self._survey.fetch_pages(header.anchor_slot):
                    raise

    async def _find_header(self) -> PackageHeader:
        """Rebuilds the bundles of the candidates until one starts with the package."""
        survey = self._survey
        # A report is tried again only after further holders have listed it.
        tried_holder_counts: dict[Position, int] = {}
        while await survey.fetch_pages():
            counts = {p: len(survey.holders_by_position[p]) for p in survey.list_candidates()}
            positions = [p for p, count in counts.items() if count != tried_holder_counts.get(p)]
            with suppress(UnavailableError):
                [header] = await run_hedged(positions, self._fetch_header)
                return header
            tried_holder_counts = counts
        raise UnavailableError("no bundle that over a third of the validators hold starts with it")

    async def _fetch_header(self, position: Position) -> PackageHeader:
        # Not from guarantors: those of a false report could add a timeout to each candidate.
        report = (await self._fetch_guarantee(position)).report
        holders = self._survey.holders_by_position[position]
        return await _rebuild_header(self._peers, holders, report)

    async def _find_sole_match(self, header: PackageHeader) -> Guarantee:
        """Raises `UnavailableError` unless one unrefuted report of `header` can be certified."""
        pending_indices = self._survey.get_pending_indices(header.anchor_slot)
        if len(pending_indices) > self._peers.network.parameters.max_faulty_count:
            raise UnavailableError(f"{len(pending_indices)} validators did not finish the survey")
        matches = []
        for position in self._survey.list_candidates(pending_indices):
            if position.anchor_slot != header.anchor_slot:
                continue
            guarantee = await self._fetch_guarantee(position)
            if guarantee.report.matches_package(header):
                matches.append(guarantee)
        if len(matches) > 1:
            return await _resolve_dispute(self._peers, matches, self._ancestors)
        if not matches:
            raise UnavailableError("no report that over a third of the validators hold matches it")
        return matches[0]

    async def _fetch_guarantee(self, position: Position) -> Guarantee:
        if position not in self._guarantees:
            validators = (each.validator for each in self._survey.holders_by_position[position])
            guarantee = await fetch_guarantee(self._peers, validators, position.report_hash)
            if guarantee.report.package_hash != self._package_hash:
                raise UnavailableError(f"report 0x{position.report_hash.hex()} has another package")
            self._guarantees[position] = guarantee
        return self._guarantees[position]
