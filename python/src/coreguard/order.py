"""The order of the packages of one anchor slot: each builder's exporters first."""

from collections import deque
from collections.abc import AsyncGenerator, Collection, Sequence
from contextlib import aclosing

from .ancestry import Ancestry
from .clock import fetch_confirmed_slot
from .cursor import Cursor
from .errors import InvalidDataError, UnavailableError
from .expired_roots import has_deleted_exporter
from .listing import count_holders
from .lookup import KeyKind, fetch_guarantee
from .package import PackageHeader
from .peers import Peers
from .receipt import Guarantee
from .report import Report
from .search import fetch_header
from .survey import Survey

_MAX_EXPORTER_RANK = 5
# The most keys that are surveyed, and packages that are fetched, to trace the ancestry of one
# cycle. Any builder can add to an ancestry, by exporting one of its roots.
_MAX_TRACED_COUNT = 16


async def sort_by_imports(
    peers: Peers, guarantees: Sequence[Guarantee], cursor: Cursor
) -> list[Guarantee]:
    """Raises `UnavailableError` if the order depends on a package that does not arrive."""
    pending = dict(enumerate(each.report for each in guarantees))
    sources = [
        await _fetch_sources(peers, each) if may_import_any(each.report, pending.values()) else {}
        for each in guarantees
    ]

    def list_exporters(importer: int, *, is_root_counted: bool = True) -> list[int]:
        """Returns the indices of the pending packages that `importer` appears to import from."""
        exporters = []
        for index, report in pending.items():
            keys, root = {report.package_hash}, report.segments_root
            # A package that has imported its own root is not the origin of that root.
            if is_root_counted and root not in {*sources[index], *dict(report.mappings).values()}:
                keys.add(root)
            if index != importer and keys & sources[importer].keys():
                exporters.append(index)
        return exporters

    def find_chain_end(index: int, *, is_root_counted: bool) -> list[int]:
        """Follows exporters from `index`, and returns the last one, or the cycle that they form."""
        chain: list[int] = []
        while index not in chain:
            chain.append(index)
            if sources[index]:
                index, *_ = list_exporters(index, is_root_counted=is_root_counted) or [index]
        return chain[chain.index(index) :]

    def list_roots(importer: int) -> set[bytes]:
        return {pending[index].segments_root for index in list_exporters(importer)}

    async def rank_importer(importer: int) -> int:
        if list_exporters(importer, is_root_counted=False):
            return 0
        roots = list_roots(importer)
        for root in roots - ranks.keys():
            ranks[root] = await _rank_exporters(peers, root, pending.values(), cursor)
        return min((ranks[root] for root in roots), default=_MAX_EXPORTER_RANK)

    async def break_cycle(cycle: Sequence[int]) -> int:
        """Equal roots can form a cycle. It is broken at an import by root, which is not certain,
        and preferably at one of a root that an earlier package has exported too."""
        importer_ranks = {}
        for index in dict.fromkeys([*cycle, *pending]):
            importer_ranks[index] = await rank_importer(index)
            if importer_ranks[index] == _MAX_EXPORTER_RANK:
                return index
        if not (best_rank := max(importer_ranks.values())):
            return find_chain_end(cycle[0], is_root_counted=False)[0]
        best_indices = [index for index, rank in importer_ranks.items() if rank == best_rank]
        if len(best_indices) == 1:
            return best_indices[0]
        candidates = [list_roots(index) for index in best_indices]
        next_cursor = cursor
        for each in ordered:
            next_cursor = next_cursor.mark_done(each.report.position)
        ancestry = await _trace_ancestry(peers, candidates, pending.values(), next_cursor)
        return best_indices[ancestry.find_earliest(candidates) or 0]

    ranks: dict[bytes, int] = {}
    ordered: list[Guarantee] = []
    while pending:
        cycle = find_chain_end(next(iter(pending)), is_root_counted=True)
        index = cycle[0] if len(cycle) == 1 else await break_cycle(cycle)
        ranks[pending.pop(index).segments_root] = _MAX_EXPORTER_RANK
        ordered.append(guarantees[index])
    return ordered


async def has_earlier_exporter(
    peers: Peers, root: bytes, pending: Collection[Report], cursor: Cursor
) -> bool:
    """Returns whether a package with `root` surely precedes `pending`, which have one slot."""
    return await _rank_exporters(peers, root, pending, cursor) == _MAX_EXPORTER_RANK


async def _rank_exporters(
    peers: Peers, root: bytes, pending: Collection[Report], cursor: Cursor
) -> int:
    """Returns the highest rank of another exporter of `root` that over a third held in the slot of
    `pending`, or else 0. One that imports from `pending` by hash does not count."""
    slot = min(each.anchor_slot for each in pending)
    rank, hashes = 0, {each.package_hash for each in pending}
    survey = _survey_exporters(peers, root, KeyKind.SEGMENTS_ROOT, pending, cursor)
    async with aclosing(survey):
        async for exporter in survey:
            if exporter and hashes.isdisjoint(dict(exporter.report.mappings)):
                rank = max(rank, _rank_exporter(exporter.report, slot, cursor))
            if not exporter or rank == _MAX_EXPORTER_RANK:
                return _MAX_EXPORTER_RANK
    return rank


async def _trace_ancestry(
    peers: Peers, candidates: Sequence[set[bytes]], pending: Collection[Report], cursor: Cursor
) -> Ancestry:
    """Follows the roots of `candidates` through the other packages of their slot, breadth first."""
    slot = min(each.anchor_slot for each in pending)
    pending_keys = {key for each in pending for key in (each.package_hash, each.segments_root)}
    kinds = {root: KeyKind.SEGMENTS_ROOT for roots in candidates for root in roots}

    async def list_importing_exporters(key: bytes) -> list[Guarantee] | None:
        """Returns `None` if a package of `key` cannot descend from `pending`."""
        exporters = []
        async with aclosing(_survey_exporters(peers, key, kinds[key], pending, cursor)) as survey:
            async for exporter in survey:
                if (
                    not exporter
                    or not _may_be_descendant(exporter.report, slot)
                    or _rank_exporter(exporter.report, slot, cursor) == _MAX_EXPORTER_RANK
                ):
                    return None
                exporters.append(exporter)
        return sorted(exporters, key=lambda each: each.report.position)

    ancestry, queue, remaining_count = Ancestry(), deque(sorted(kinds)), _MAX_TRACED_COUNT
    for _ in range(_MAX_TRACED_COUNT):
        if not queue:
            break
        key = queue.popleft()
        if (exporters := await list_importing_exporters(key)) is None:
            ancestry.exporters.append((key, set()))
            continue
        if not (exporters or key in pending_keys) or len(exporters) > remaining_count:
            ancestry.incomplete_keys.add(key)
        del exporters[remaining_count:]
        remaining_count -= len(exporters)
        counts = await count_holders(peers, [each.report.position for each in exporters])
        for each in exporters:
            # The package of an uncertified report may never arrive.
            is_certified = counts[each.report.position].decide_certified(peers.network.parameters)
            if is_certified and (sources := await _fetch_sources(peers, each)):
                queue.extend(sorted(sources.keys() - kinds.keys()))
                kinds = sources | kinds
                ancestry.exporters.append((key, set(sources)))
            else:
                ancestry.incomplete_keys.add(key)
    ancestry.incomplete_keys.update(queue)
    return ancestry


async def _survey_exporters(
    peers: Peers, key: bytes, kind: KeyKind, pending: Collection[Report], cursor: Cursor
) -> AsyncGenerator[Guarantee | None, None]:
    """Yields the other packages of `key` that over a third held in the slot of `pending`, or only
    `None` if one of them has been deleted, or is finished and has an earlier slot."""
    parameters, positions = peers.network.parameters, {each.position for each in pending}
    holders = await peers.fetch_holders(parameters.get_current_slot())
    survey = Survey(peers, holders, key, kind)
    slot = min(positions).anchor_slot
    # A guarantor's clock may still be in the previous slot.
    first_slot = parameters.get_first_retained_slot(max(slot - 1, 0))
    await survey.fetch_pages(first_slot)
    others = [p for p in survey.list_candidates() if p.anchor_slot <= slot and p not in positions]
    if any(each.anchor_slot < slot and cursor.is_done(each) for each in others):
        yield None
        return
    if len(survey.get_pending_indices(max(first_slot - 1, 0))) > parameters.max_faulty_count:
        raise UnavailableError(f"too few validators list the exporters of 0x{key.hex()}")
    # This comes second, because a root is saved before its package is deleted.
    if kind == KeyKind.SEGMENTS_ROOT and await has_deleted_exporter(peers, key, first_slot):
        yield None
        return
    for position in reversed(others):
        validators = (each.validator for each in survey.holders_by_position[position])
        yield await fetch_guarantee(peers, validators, position.report_hash)


def _rank_exporter(exporter: Report, slot: int, cursor: Cursor) -> int:
    """Returns how surely `exporter` precedes the pending packages of `slot`, from 1 up.

    One of `slot` may be newer than they are, and a selected, unfinished one is returned after them.
    """
    is_selected = cursor.is_selected(exporter)
    if is_selected and cursor.is_done(exporter.position):
        return _MAX_EXPORTER_RANK
    is_same_slot = exporter.anchor_slot == slot
    return _MAX_EXPORTER_RANK - 2 * is_selected - is_same_slot - _may_be_descendant(exporter, slot)


def _may_be_descendant(exporter: Report, slot: int) -> bool:
    return exporter.anchor_slot == slot and any(each.import_count for each in exporter.digests)


def may_import_any(report: Report, others: Collection[Report]) -> bool:
    return any(_may_import(report, other) for other in others)


def _may_import(report: Report, other: Report) -> bool:
    # An authorizer hash covers the core, so it tells builders apart only within one core.
    may_share_builder = report.core != other.core or report.authorizer_hash == other.authorizer_hash
    return (
        other is not report
        and may_share_builder
        and any(each.import_count for each in report.digests)
    )


async def fetch_retained_header(peers: Peers, guarantee: Guarantee) -> PackageHeader | None:
    """Returns `None` if the package has expired, or is proven not to be in the bundle."""
    anchor_slot = guarantee.report.anchor_slot
    try:
        return await fetch_header(peers, await peers.fetch_holders(anchor_slot), guarantee)
    except InvalidDataError:
        # A false report has no package, and must not block the follower.
        return None
    except UnavailableError:
        if await fetch_confirmed_slot(peers) < peers.network.parameters.get_retention_end_slot(
            anchor_slot
        ):
            raise
        return None


async def _fetch_sources(peers: Peers, guarantee: Guarantee) -> dict[bytes, KeyKind]:
    if not (header := await fetch_retained_header(peers, guarantee)):
        return {}
    return {
        each.source: KeyKind.PACKAGE_HASH if each.is_by_package else KeyKind.SEGMENTS_ROOT
        for each in header.imports
    }
