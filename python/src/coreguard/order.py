"""The order of the packages of one anchor slot: each builder's exporters first."""

from collections.abc import Collection, Sequence

from .clock import fetch_confirmed_slot
from .cursor import Cursor
from .errors import InvalidDataError, UnavailableError
from .expired_roots import has_deleted_exporter
from .lookup import KeyKind, fetch_guarantee
from .peers import Peers
from .receipt import Guarantee
from .report import Report
from .search import fetch_header
from .survey import Survey

_MAX_EXPORTER_RANK = 5


async def sort_by_imports(
    peers: Peers, guarantees: Sequence[Guarantee], cursor: Cursor
) -> list[Guarantee]:
    """Raises `UnavailableError` if the order depends on a package that does not arrive."""
    pending = dict(enumerate(each.report for each in guarantees))
    sources = [
        await _fetch_sources(peers, each)
        if any(_may_import(each.report, other) for other in pending.values())
        else set()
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
            if index != importer and keys & sources[importer]:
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

    async def rank_importer(importer: int) -> int:
        if list_exporters(importer, is_root_counted=False):
            return 0
        roots = {pending[index].segments_root for index in list_exporters(importer)}
        for root in roots - ranks.keys():
            ranks[root] = await _rank_exporters(peers, root, pending.values(), cursor)
        return min((ranks[root] for root in roots), default=_MAX_EXPORTER_RANK)

    async def break_cycle(cycle: Sequence[int]) -> int:
        """Equal roots can form a cycle. It is broken at an import by root, which is not certain,
        and preferably at one of a root that an earlier package has exported too."""
        best_rank, best_index = 0, find_chain_end(cycle[0], is_root_counted=False)[0]
        for index in dict.fromkeys([*cycle, *pending]):
            if best_rank < _MAX_EXPORTER_RANK and (rank := await rank_importer(index)) > best_rank:
                best_rank, best_index = rank, index
        return best_index

    ranks: dict[bytes, int] = {}
    ordered = []
    while pending:
        cycle = find_chain_end(next(iter(pending)), is_root_counted=True)
        index = cycle[0] if len(cycle) == 1 else await break_cycle(cycle)
        ranks[pending.pop(index).segments_root] = _MAX_EXPORTER_RANK
        ordered.append(guarantees[index])
    return ordered


async def _rank_exporters(
    peers: Peers, root: bytes, pending: Collection[Report], cursor: Cursor
) -> int:
    """Returns the highest rank of another exporter of `root` that over a third held in the slot of
    `pending`, or else 0. One that imports from `pending` by hash does not count."""
    parameters, positions = peers.network.parameters, {each.position for each in pending}
    holders = await peers.fetch_holders(parameters.get_current_slot())
    survey = Survey(peers, holders, root, KeyKind.SEGMENTS_ROOT)
    slot = min(positions).anchor_slot
    # A guarantor's clock may still be in the previous slot.
    first_slot = parameters.get_first_retained_slot(max(slot - 1, 0))
    await survey.fetch_pages(first_slot)
    others = [p for p in survey.list_candidates() if p.anchor_slot <= slot and p not in positions]
    if any(each.anchor_slot < slot and cursor.is_done(each) for each in others):
        return _MAX_EXPORTER_RANK
    if len(survey.get_pending_indices(max(first_slot - 1, 0))) > parameters.max_faulty_count:
        raise UnavailableError(f"too few validators list the exporters of root 0x{root.hex()}")
    # This comes second, because a root is saved before its package is deleted.
    if await has_deleted_exporter(peers, root, first_slot):
        return _MAX_EXPORTER_RANK
    rank, hashes = 0, {each.package_hash for each in pending}
    while others and rank < _MAX_EXPORTER_RANK:
        position = others.pop()
        validators = (each.validator for each in survey.holders_by_position[position])
        exporter = await fetch_guarantee(peers, validators, position.report_hash)
        if hashes.isdisjoint(dict(exporter.report.mappings)):
            rank = max(rank, _rank_exporter(exporter.report, slot, cursor))
    return rank


def _rank_exporter(exporter: Report, slot: int, cursor: Cursor) -> int:
    """Returns how surely `exporter` precedes the pending packages of `slot`, from 1 up.

    One of `slot` may be newer than they are, and a selected, unfinished one is returned after them.
    """
    is_selected = cursor.is_selected(exporter)
    if is_selected and cursor.is_done(exporter.position):
        return _MAX_EXPORTER_RANK
    is_same_slot = exporter.anchor_slot == slot
    may_be_descendant = is_same_slot and any(each.import_count for each in exporter.digests)
    return _MAX_EXPORTER_RANK - 2 * is_selected - is_same_slot - may_be_descendant


def _may_import(report: Report, other: Report) -> bool:
    # An authorizer hash covers the core, so it tells builders apart only within one core.
    may_share_builder = report.core != other.core or report.authorizer_hash == other.authorizer_hash
    return (
        other is not report
        and may_share_builder
        and any(each.import_count for each in report.digests)
    )


async def _fetch_sources(peers: Peers, guarantee: Guarantee) -> set[bytes]:
    anchor_slot = guarantee.report.anchor_slot
    try:
        header = await fetch_header(peers, await peers.fetch_holders(anchor_slot), guarantee)
    except InvalidDataError:
        # A false report has no package, and must not block the follower.
        return set()
    except UnavailableError:
        if await fetch_confirmed_slot(peers) < peers.network.parameters.get_retention_end_slot(
            anchor_slot
        ):
            raise
        return set()
    return {each.source for each in header.imports}
