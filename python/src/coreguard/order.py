"""The order of the packages of one anchor slot: each builder's exporters first."""

from collections.abc import Sequence

from .clock import fetch_confirmed_slot
from .errors import InvalidDataError, UnavailableError
from .peers import Peers
from .receipt import Guarantee
from .report import Report
from .search import fetch_header


async def sort_by_imports(peers: Peers, guarantees: Sequence[Guarantee]) -> list[Guarantee]:
    """Raises `UnavailableError` if the order depends on a package that does not arrive."""
    pending = dict(enumerate(each.report for each in guarantees))
    sources = [
        await _fetch_sources(peers, each)
        if any(_may_import(each.report, other) for other in pending.values())
        else set()
        for each in guarantees
    ]

    def find_exporter(importer: int, *, is_root_counted: bool) -> int:
        """Returns the index of a pending package that `importer` imports from, or `importer`."""
        for index, report in pending.items():
            keys, root = {report.package_hash}, report.segments_root
            # A package that has imported its own root is not the origin of that root.
            if is_root_counted and root not in {*sources[index], *dict(report.mappings).values()}:
                keys.add(root)
            if index != importer and keys & sources[importer]:
                return index
        return importer

    ordered = []
    while pending:
        index = next(iter(pending))
        # Equal roots can form a cycle. It is broken at an import by root, which is not certain.
        for is_root_counted in (True, False):
            visited = set()
            while sources[index] and index not in visited:
                visited.add(index)
                index = find_exporter(index, is_root_counted=is_root_counted)
        del pending[index]
        ordered.append(guarantees[index])
    return ordered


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
