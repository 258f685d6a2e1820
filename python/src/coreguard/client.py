"""The client: submission and reads, with failover between validators."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator, Sequence
from pathlib import Path
from typing import Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from . import _native
from ._calls import run_call, start_runtime
from ._native import Cursor, Journal, LedgerCursor, Network
from .builder import Imports, sign_work
from .errors import CoreguardError, OutcomeUnknownError, ReportMismatchError, UnavailableError
from .follower import Follower, LedgerFollower
from .values import (
    Bundle,
    Description,
    FileProgress,
    FileReceipt,
    Guarantee,
    Import,
    ListedPackage,
    Package,
    Program,
    Receipt,
    Refinement,
    Report,
    Segment,
)

GuaranteeCallback = Callable[[Guarantee], object]
ProgressCallback = Callable[[FileProgress], object]
ExpectedReport = Report | Callable[[Package], Awaitable[Report]]
ReportCheck = bool | ExpectedReport
"""Whether to compute the expected report, or that report, or a function that returns it."""

DEFAULT_TIMEOUT_SECS = 90.0


class Client:
    """A builder's and reader's view of a network. Use it as `async with Client(network)`.

    Nothing that a validator sends is returned before it is verified. `bootstrap_peers` are lines of
    `coreguard network peers`, for a network whose first validators have all moved or left. They are
    not trusted. `binary` has no effect.
    """

    def __init__(
        self,
        network: Network,
        *,
        binary: str | Path | None = None,
        bootstrap_peers: Sequence[str] = (),
    ) -> None:
        start_runtime()
        self._client = _native.Client(network, bootstrap_peers)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await run_call(self._client.close())

    @property
    def network(self) -> Network:
        """The network, with each fetched schedule record that several validators have sent."""
        return self._client.network

    async def submit_package(
        self,
        package: Package,
        *,
        timeout_secs: float = DEFAULT_TIMEOUT_SECS,
        on_guarantee: GuaranteeCallback | None = None,
        report_check: ReportCheck = True,
    ) -> Receipt:
        """Returns the receipt of `package`, also if it was certified earlier in retention.

        `on_guarantee` is called for each valid guarantee that a validator reports. `report_check`
        is `True` to compute the report, `False` to trust the guarantors, or the expected report or
        an async function from the package to it. Raises `RejectedError`, `ExpiredError`,
        `OutcomeUnknownError` or `ReportMismatchError`.
        """
        deadline = asyncio.get_running_loop().time() + timeout_secs
        call = self._client.submit_package(package, timeout_secs, report_check is True)
        if isinstance(report_check, bool):
            return await run_call(call, on_guarantee)
        expected = asyncio.create_task(_get_report(report_check, package))
        try:
            return await _check_receipt(await run_call(call, on_guarantee), expected, deadline)
        finally:
            expected.cancel()
            await asyncio.gather(expected, return_exceptions=True)

    async def submit_resumable(
        self,
        key: Ed25519PrivateKey,
        core: int,
        data: bytes,
        journal: Journal,
        *,
        program: Program | None = None,
        imports: Imports = (),
        timeout_secs: float = DEFAULT_TIMEOUT_SECS,
        on_guarantee: GuaranteeCallback | None = None,
        report_check: ReportCheck = True,
    ) -> Receipt:
        """Publishes `data` at most once, however often the call is interrupted and repeated.

        It continues with the package in `journal`, and signs a new one only if there is none or
        that one is rejected or has expired. Raises as `submit_package` does, and `ValueError` if
        `journal` was written for another `key`, `data`, `program` or `imports`.
        """
        if isinstance(imports, Iterator):
            # A repeated call would sign a package without the imports.
            raise TypeError("imports must be a sequence, not an iterator")
        deadline = asyncio.get_running_loop().time() + timeout_secs
        work = (data, program, [Import(*each) for each in imports])
        call = self._client.submit_resumable(
            key.private_bytes_raw(), core, work, journal, timeout_secs, report_check is True
        )
        receipt = await run_call(call, on_guarantee)
        if isinstance(report_check, bool):
            return receipt
        core, slot = receipt.report.core, receipt.report.anchor_slot
        package_hash = receipt.report.package_hash
        package = sign_work(self.network, key, core, data, program, imports, slot, package_hash)
        return await _check_receipt(receipt, _get_report(report_check, package), deadline)

    async def submit_file(
        self,
        key: Ed25519PrivateKey,
        path: str | Path,
        receipt_path: str | Path,
        *,
        cores: Sequence[int] = (),
        journal_path: str | Path | None = None,
        timeout_secs: float = DEFAULT_TIMEOUT_SECS,
        on_progress: ProgressCallback | None = None,
    ) -> FileReceipt:
        """Publishes the regular file at `path`, of any size, and writes one receipt.

        Its parts go to `cores`, by default all that authorize `key`, and each has `timeout_secs`.
        After a crash or an error, the same call publishes only the parts that `journal_path`, by
        default `RECEIPT_PATH.journal`, lacks. A part may be certified twice. Raises as
        `submit_package` does, and `ValueError` if `key` is not authorized or the file is modified.
        Raises `FileExistsError` if an output path names a key file or a network file.
        """
        journal_path = Path(journal_path or f"{receipt_path}.journal")
        paths = Path(path).absolute(), Path(receipt_path).absolute(), journal_path.absolute()
        call = self._client.submit_file(key.private_bytes_raw(), paths, cores, timeout_secs)
        return await run_call(call, on_progress)

    async def download_file(
        self,
        receipt_path: str | Path,
        path: str | Path,
        *,
        offset: int = 0,
        length: int | None = None,
        from_shards: bool = False,
        on_progress: ProgressCallback | None = None,
    ) -> int:
        """Writes the verified file of a receipt, or `length` bytes from `offset`, to `path`.

        Returns the number of bytes. `path` appears complete or not at all. Raises `ValueError` if
        the range is not within the file, `FileExistsError` if `path` is a key file or a network
        file, `InvalidDataError` or `UnavailableError`.
        """
        if offset < 0 or (length or 0) < 0:
            raise ValueError(f"offset is {offset} and length is {length}; neither may be negative")
        paths = Path(receipt_path).absolute(), Path(path).absolute()
        call = self._client.download_file(paths, offset, length, from_shards)
        return await run_call(call, on_progress)

    async def compute_report(
        self, package: Package, refinements: Sequence[Refinement] | None = None
    ) -> Report:
        """Fetches the imports of `package`, and returns the report that honest guarantors sign.

        With `refinements`, the outcome of each work item, it runs no program.
        """
        return await run_call(self._client.compute_report(package, refinements))

    async def wait_for_receipt(
        self, package_hash: bytes, core: int, *, timeout_secs: float = DEFAULT_TIMEOUT_SECS
    ) -> Receipt:
        """Returns the receipt of a package that was just submitted to `core`."""
        return await run_call(self._client.wait_for_receipt(package_hash, core, timeout_secs))

    async def find_guarantee(
        self, package_hash: bytes, *, timeout_secs: float = DEFAULT_TIMEOUT_SECS
    ) -> Guarantee:
        """Returns the verified guarantee of a retained package. Raises `UnavailableError`."""
        return await run_call(self._client.find_guarantee(package_hash, timeout_secs, False))

    async def find_certified_guarantee(
        self, package_hash: bytes, *, timeout_secs: float = DEFAULT_TIMEOUT_SECS
    ) -> Guarantee:
        """As `find_guarantee`, but only if a quorum confirms that it holds the shards."""
        return await run_call(self._client.find_guarantee(package_hash, timeout_secs, True))

    async def collect_receipt(self, guarantee: Guarantee) -> Receipt:
        """Collects new assurances. Raises `UnavailableError` without a quorum."""
        return await run_call(self._client.collect_receipt(guarantee.encode()))

    async def verify_receipt(self, contents: bytes) -> Receipt:
        """Verifies a receipt file against the records that validators hold.

        If its signers have retired, the current validators must confirm its report, unless that
        has expired. Raises `InvalidDataError`, or `UnavailableError` if too few validators answer.
        """
        return await run_call(self._client.verify_receipt(contents))

    async def describe_package(self, guarantee: Guarantee) -> Description:
        """Fetches the package of `guarantee` from a guarantor, or else from shards."""
        header = await run_call(self._client.fetch_header(guarantee.encode()))
        programs = tuple(item.program_name for item in header.items)
        results = tuple(digest.result for digest in guarantee.report.digests)
        return Description(header.builder, programs, results, header.imports)

    async def list_packages(
        self, core: int, *, from_slot: int = 0, end_slot: int | None = None
    ) -> list[ListedPackage]:
        """Returns the retained packages of `core` anchored before `end_slot`, oldest first.

        Raises `UnavailableError` if too few synced validators answer for a complete list. If only
        the end of the schedule is unconfirmed, that is an `IncompleteListingError` with packages.
        """
        return await run_call(self._client.list_packages(core, from_slot, end_slot))

    def follow_packages(self, cursor: Cursor) -> Follower:
        """Returns an async iterator over each certified package that `cursor` has not passed."""
        return Follower(self._client, cursor)

    def follow_ledger(self, cursor: LedgerCursor) -> LedgerFollower:
        """As `follow_packages`, in the ledger's final order and through any one validator."""
        return LedgerFollower(self._client, cursor)

    async def fetch_segments(
        self, guarantee: Guarantee, indices: Sequence[int], *, from_shards: bool = False
    ) -> list[Segment]:
        """Returns proven exports from a signer, or else from any R validators' shards."""
        return await run_call(self._client.fetch_segments(guarantee.encode(), indices, from_shards))

    async def fetch_bundle(self, guarantee: Guarantee) -> Bundle:
        """Returns the bundle, verified against the erasure root and the package hash."""
        return await run_call(self._client.fetch_bundle(guarantee.encode()))

    async def fetch_file(self, guarantee: Guarantee, *, from_shards: bool = False) -> bytes:
        """Returns the data that a `publish` package exported, or a PVM program's input."""
        return await run_call(self._client.fetch_file(guarantee.encode(), from_shards))

    async def sync_clock(self) -> bool:
        """Follows the network's time if that is ahead of the local clock, and returns whether the
        current slot moved. Call it before `build_package`, which reads only the known time."""
        return await run_call(self._client.sync_clock())

    async def fetch_schedule(self) -> None:
        """Adds every record that validators hold to `network`."""
        await run_call(self._client.fetch_schedule())


async def _get_report(expected: ExpectedReport, package: Package) -> Report:
    return expected if isinstance(expected, Report) else await expected(package)


async def _check_receipt(receipt: Receipt, expected: Awaitable[Report], deadline: float) -> Receipt:
    """Returns `receipt` if it has the caller's `expected` report."""
    name = f"package 0x{receipt.report.package_hash.hex()}"
    try:
        async with asyncio.timeout_at(deadline):
            report = await expected
    except (CoreguardError, TimeoutError) as error:
        cause = UnavailableError(f"it is certified, but its report was not checked: {error!r}")
        raise OutcomeUnknownError(f"the outcome of {name} is unknown: {cause}", cause) from error
    if report != receipt.report:
        signers = [index for index, _ in receipt.guarantee.signatures]
        message = f"guarantors {signers} signed report 0x{receipt.report.hash.hex()} for {name}"
        raise ReportMismatchError(f"{message}, expected 0x{report.hash.hex()}", receipt, report)
    return receipt
