"""A package's builder, programs, results and imports."""

from dataclasses import dataclass

from .errors import InvalidDataError
from .package import Import
from .peers import Peers
from .receipt import Guarantee
from .report import WorkError
from .search import fetch_header


@dataclass(frozen=True)
class Description:
    """The fields of a report, and those that only its package has."""

    builder: bytes
    """The Ed25519 public key that signed the package."""
    programs: tuple[str, ...]
    """For each work item, its built-in program's name or its code hash in `0x` hexadecimal."""
    results: tuple[bytes | WorkError, ...]
    imports: tuple[Import, ...]


async def describe_package(peers: Peers, guarantee: Guarantee) -> Description:
    report = guarantee.report
    await peers.verify_guarantee(guarantee, report.package_hash)
    header = await fetch_header(peers, await peers.fetch_holders(report.anchor_slot), guarantee)
    if header.builder is None or not report.matches_package(header):
        raise InvalidDataError(
            f"package 0x{report.package_hash.hex()} has an invalid token or contradicts the report"
        )
    programs = tuple(item.program_name for item in header.items)
    results = tuple(digest.result for digest in report.digests)
    return Description(header.builder, programs, results, header.imports)
