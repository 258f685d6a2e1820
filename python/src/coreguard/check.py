"""The builder's check: two colluding guarantors can have any report certified."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from itertools import count
from pathlib import Path

from .bundle import fetch_bundle, read_imports
from .codec import Reader
from .errors import (
    CoreguardError,
    InvalidDataError,
    OutcomeUnknownError,
    ReportMismatchError,
    UnavailableError,
)
from .failover import GuaranteeCallback
from .hedging import cancel_tasks, run_hedged
from .imports import fetch_exports
from .merkle import Segment
from .outcome import submit_package
from .package import Package, verify_extrinsics, verify_package
from .parent_roots import ParentRoots
from .peers import Peers
from .receipt import Receipt
from .refine import Refinement, can_refine, compute_report
from .report import Report

# A parent is refined only after these, because its download would compete with its scatter.
_LOOKUP_ATTEMPT_COUNT = 6

ReportCheck = bool | Report | Callable[[Package], Awaitable[Report]]
"""Whether to compute the expected report, or that report, or a function that returns it."""


class ReportChecker:
    """Computes the report of one package, and compares it with the certified one."""

    def __init__(self, peers: Peers, package: Package, binary: str | Path | None) -> None:
        self._peers = peers
        self._binary = binary
        self._package = package
        self._header = verify_package(peers.network, package)

    def check_supported(self, check: ReportCheck) -> None:
        if check is True and not can_refine(self._header):
            raise ValueError(
                "report_check is True, but Python computes only the reports of publish; pass the "
                "expected report, or pass False and run `coreguard audit` on the receipt"
            )

    async def submit_package(
        self, check: ReportCheck, deadline: float, on_guarantee: GuaranteeCallback | None
    ) -> Receipt:
        peers, package = self._peers, self._package
        self.check_supported(check)
        if check is False:
            return await submit_package(peers, package, deadline, on_guarantee)

        async def get_expected_report() -> Report:
            if isinstance(check, Report):
                return check
            return await (check(package) if callable(check) else self.compute_report())

        task = asyncio.create_task(get_expected_report())
        try:
            receipt = await submit_package(peers, package, deadline, on_guarantee)
            await self._check_receipt(receipt, task, deadline, is_computed=check is True)
            return receipt
        finally:
            await cancel_tasks([task])

    async def compute_report(self, refinements: Sequence[Refinement] | None = None) -> Report:
        if refinements is None and not can_refine(self._header):
            raise ValueError("refinements are required for a program other than publish")
        mappings = await self._fetch_mappings()
        keys = self._header.resolve_imports(mappings)
        roots = list({root for root, _ in keys})

        async def fetch_root(root: bytes) -> list[tuple[tuple[bytes, int], Segment]]:
            indices = sorted({index for each, index in keys if each == root})
            return [
                ((root, each.index), each)
                for each in await fetch_exports(self._peers, root, indices)
            ]

        results = await run_hedged(roots, fetch_root, len(roots))
        segments = dict(entry for entries in results for entry in entries)
        return await self._compute_in_thread([segments[key] for key in keys], mappings, refinements)

    async def _check_receipt(
        self, receipt: Receipt, report: Awaitable[Report], deadline: float, *, is_computed: bool
    ) -> None:
        expected: Report | None
        last_error: UnavailableError | None = None
        try:
            async with asyncio.timeout_at(deadline):
                try:
                    expected = await report
                except CoreguardError:
                    if not is_computed:
                        raise
                    for attempt_index in count():
                        try:
                            expected = await self._compute_from_bundle(
                                receipt.report, attempt_index
                            )
                            break
                        except UnavailableError as error:
                            # Validators deny a guaranteed parent until their shards arrive.
                            last_error = error
                        await asyncio.sleep(self._peers.network.parameters.slot_ms / 2000)
        except (CoreguardError, TimeoutError) as error:
            reason = last_error if last_error and isinstance(error, TimeoutError) else error
            cause = UnavailableError(f"it is certified, but its report was not checked: {reason!r}")
            raise OutcomeUnknownError(self._package.hash, cause) from error
        if expected != receipt.report:
            # A guarantor that already has the bundle ignores the upload, even a corrupt one.
            verify_extrinsics(self._package, self._header)
            raise ReportMismatchError(receipt, expected)

    async def _compute_from_bundle(self, report: Report, attempt_index: int) -> Report | None:
        """Uses the imports in the bundle of `report`. Returns `None` if one is not proven."""
        mappings = await self._fetch_mappings(should_refine=attempt_index >= _LOOKUP_ATTEMPT_COUNT)
        keys = self._header.resolve_imports(mappings)
        holders = await self._peers.fetch_holders(report.anchor_slot)
        reader = Reader(await fetch_bundle(self._peers, holders, report))
        try:
            reader.read_bytes(len(self._package.encoding) + len(self._package.extrinsic_data))
            imports = read_imports(reader, keys)
        except InvalidDataError:
            return None
        return await self._compute_in_thread(imports, mappings)

    async def _compute_in_thread(
        self,
        imports: Sequence[Segment],
        mappings: Mapping[bytes, bytes],
        refinements: Sequence[Refinement] | None = None,
    ) -> Report:
        inputs = (self._package, self._header, imports, mappings, refinements, self._binary)
        return await asyncio.to_thread(compute_report, self._peers.network.parameters, *inputs)

    async def _fetch_mappings(self, *, should_refine: bool = False) -> dict[bytes, bytes]:
        hashes = {each.source for each in self._header.imports if each.is_by_package}
        return await ParentRoots(self._peers, should_refine=should_refine).fetch_mappings(hashes)
