"""Checks a certified report against its own bundle."""

import asyncio

from .bundle import fetch_bundle, verify_bundle
from .codec import Reader
from .errors import InvalidDataError, RejectedError
from .package import Package, read_bundle_header, verify_package
from .peers import Peers
from .refine import can_refine, compute_report
from .report import Report


async def check_reproduced(peers: Peers, report: Report) -> bool | None:
    """Returns whether refine gives `report` under its own mappings.

    Python runs no PVM program, so it returns `None` if only the result of one could be false.
    """
    encoding = await fetch_bundle(peers, await peers.fetch_holders(report.anchor_slot), report)
    return await check_bundle_reproduces(peers, report, encoding)


async def check_bundle_reproduces(peers: Peers, report: Report, encoding: bytes) -> bool | None:
    """As `check_reproduced`, for the bundle `encoding`."""
    try:
        bundle = verify_bundle(peers.network, report, encoding)
    except InvalidDataError:
        return False
    reader = Reader(encoding)
    header = read_bundle_header(reader, peers.network, report.package_hash)
    package = Package(header.core, encoding[: reader.offset], b"".join(bundle.extrinsics))
    try:
        # No report of an invalid package is correct, and only its limits bound the cost of refine.
        verify_package(peers.network, package)
    except RejectedError:
        return False
    if not can_refine(header):
        return None if report.matches_package(header) else False
    inputs = (package, header, bundle.imports, dict(report.mappings), None, None)
    return report == await asyncio.to_thread(compute_report, peers.network.parameters, *inputs)
