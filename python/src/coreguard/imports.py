"""Fetches a package's imports, or proves that one does not exist."""

from collections.abc import Sequence
from contextlib import suppress

from .errors import CoreguardError, UnavailableError
from .hedging import run_hedged
from .lookup import KeyKind, request_lookups
from .merkle import Segment, compute_segments_root
from .network import Validator
from .package import Import
from .peers import Peers
from .receipt import Guarantee
from .search import find_guarantee
from .segments import fetch_segments
from .transport import Connection


async def fetch_exports(peers: Peers, root: bytes, indices: Sequence[int]) -> list[Segment]:
    """Any report of `root` will do, since each segment is proven against `root` itself."""
    exporters = await _find_exporters(peers, root, max(indices) + 1)
    [segments] = await run_hedged(exporters, lambda each: fetch_segments(peers, each, indices))
    return segments


async def find_import_beyond_exports(peers: Peers, imports: Sequence[Import]) -> Import | None:
    """Colluding guarantors can understate an export count, so the exports must give the root."""
    for last in {(each.source, each.is_by_package): each for each in sorted(imports)}.values():
        with suppress(CoreguardError):
            if last.is_by_package:
                guarantee = await find_guarantee(peers, last.source)
            else:
                guarantee, *_ = await _find_exporters(peers, last.source, 0)
            report = guarantee.report
            if last.segment_index >= report.export_count:
                segments = await fetch_segments(peers, guarantee, range(report.export_count))
                if compute_segments_root([each.data for each in segments]) == report.segments_root:
                    return last
    return None


async def _find_exporters(peers: Peers, root: bytes, min_export_count: int) -> list[Guarantee]:
    async def request_exporters(connection: Connection, _: Validator) -> list[Guarantee]:
        [found] = await request_lookups(peers, connection, KeyKind.SEGMENTS_ROOT, [root])
        if exporters := [each for each in found if each.report.export_count >= min_export_count]:
            return exporters
        raise UnavailableError(f"root 0x{root.hex()} is unknown with {min_export_count} segments")

    validators = peers.sort_validators(await peers.fetch_current_validators())
    return await peers.query_validators(validators, request_exporters)
