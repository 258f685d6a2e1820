"""The client: submission and reads, with failover between validators."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from contextlib import suppress
from functools import partial, wraps
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .addresses import parse_bootstrap_peer
from .bundle import Bundle, fetch_bundle, verify_bundle
from .certificate import collect_receipt
from .check import ReportCheck, ReportChecker
from .clock import run_with_clock_sync, sync_clock
from .cursor import Cursor
from .description import Description, describe_package
from .errors import ExpiredError, InvalidDataError, RejectedError, UnavailableError
from .failover import GuaranteeCallback, wait_for_signable_slot
from .follower import Follower
from .journal import Journal, JournalEntry
from .listing import ListedPackage, list_packages
from .merkle import SEGMENT_SIZE, Segment
from .network import Network
from .outcome import wait_for_receipt
from .package import PUBLISH_CODE_HASH, Imports, Package, Program, build_package
from .peers import Peers
from .read_limiter import ReadLimiter
from .receipt import Guarantee, Receipt, decode_receipt, verify_receipt
from .refine import Refinement, compute_roots
from .report import Report
from .search import find_guarantee
from .segments import (
    fetch_segments,
)

P = ParamSpec("P")
T = TypeVar("T")
_Method = Callable[Concatenate["Client", P], Coroutine[Any, Any, T]]

_DEFAULT_TIMEOUT_SECS = 90.0


def _limit_concurrency(read: _Method[P, T]) -> _Method[P, T]:
    """Makes `read` wait for a permit. It must not call another such method, or it can deadlock."""

    @wraps(read)
    async def run_read(client: "Client", /, *arguments: P.args, **options: P.kwargs) -> T:
        async with client._read_limiter.acquire_permits():
            return await read(client, *arguments, **options)

    return run_read


class Client:
    """A builder's and reader's view of a network. Use it as `async with Client(network)`.

    Nothing that a validator sends is returned before it is verified. With `binary`, the path of the
    `coreguard` executable, the report check runs its erasure coding there, and not in NumPy.
    `bootstrap_peers` are lines of `coreguard network peers`, for a network whose first validators
    have all moved or left. They are not trusted.

    At most eight reads run at a time, and fewer large ones. A read's timeouts start when it runs.
    """

    def __init__(
        self,
        network: Network,
        *,
        binary: str | Path | None = None,
        bootstrap_peers: Sequence[str] = (),
    ) -> None:
        if isinstance(bootstrap_peers, str):
            raise TypeError("bootstrap_peers must be a sequence of strings, not one string")
        self._binary = binary
        self._read_limiter = ReadLimiter()
        self._peers = Peers(network, [parse_bootstrap_peer(peer) for peer in bootstrap_peers])

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self._peers.close()

    @property
    def network(self) -> Network:
        """The network, with each fetched schedule record that several validators have sent."""
        return self._peers.confirmed_network

    async def submit_package(
        self,
        package: Package,
        *,
        timeout_secs: float = _DEFAULT_TIMEOUT_SECS,
        on_guarantee: GuaranteeCallback | None = None,
        report_check: ReportCheck = True,
    ) -> Receipt:
        """Returns the receipt of `package`, also if it was certified earlier in retention.

        `on_guarantee` is called once per validator that reports a valid guarantee. `report_check`
        is `True` to compute the report of a `publish` package, `False` to trust the guarantors, or
        the expected report or an async function from the package to it. Raises `RejectedError`,
        `ExpiredError`, `OutcomeUnknownError` or `ReportMismatchError`. `True` for another program
        raises `ValueError` before anything is sent.
        """
        checker = ReportChecker(self._peers, package, self._binary)
        return await checker.submit_package(report_check, _get_deadline(timeout_secs), on_guarantee)

    async def submit_resumable(
        self,
        key: Ed25519PrivateKey,
        core: int,
        data: bytes,
        journal: Journal,
        *,
        program: Program | None = None,
        imports: Imports = (),
        timeout_secs: float = _DEFAULT_TIMEOUT_SECS,
        on_guarantee: GuaranteeCallback | None = None,
        report_check: ReportCheck = True,
    ) -> Receipt:
        """Publishes `data` at most once, however often the call is interrupted and repeated.

        It continues with the package in `journal`, and signs a new one only if there is none or
        that one is rejected or has expired. Raises as `submit_package` does, and `ValueError` if
        `journal` was written for another `key`, `data`, `program` or `imports`.
        """
        if isinstance(imports, Iterator):
            # A second package, or a repeated call, would be signed without the imports.
            raise TypeError("imports must be a sequence, not an iterator")
        self.network.parameters.check_core(core)
        deadline = _get_deadline(timeout_secs)

        def sign_package(core: int, slot: int) -> Package:
            return build_package(
                self.network, key, core, data, program=program, imports=imports, anchor_slot=slot
            )

        async def submit_package(package: Package) -> Receipt:
            checker = ReportChecker(self._peers, package, self._binary)
            return await checker.submit_package(report_check, deadline, on_guarantee)

        packages_by_core = {}
        for entry in journal.entries:
            package = packages_by_core[entry.core] = sign_package(entry.core, entry.anchor_slot)
            if package.hash != entry.package_hash:
                raise ValueError(
                    f"journal {journal.path} records package 0x{entry.package_hash.hex()}, "
                    "which has another network, key, data or imports, or another program"
                )
        for package in packages_by_core.values():
            with suppress(RejectedError, ExpiredError):
                return await submit_package(package)
        anchor_slot = await wait_for_signable_slot(self._peers, core, deadline)
        package = sign_package(core, anchor_slot)
        ReportChecker(self._peers, package, self._binary).check_supported(report_check)
        journal.append_entry(JournalEntry(core, anchor_slot, package.hash))
        return await submit_package(package)

    async def compute_report(
        self, package: Package, refinements: Sequence[Refinement] | None = None
    ) -> Report:
        """Fetches the imports of `package`, and returns the report that honest guarantors sign.

        Unless the program is `publish`, `refinements` must have the outcome of each work item.
        It does not wait for queued reads, since the package could miss its signing window.
        """
        return await ReportChecker(self._peers, package, self._binary).compute_report(refinements)

    async def wait_for_receipt(
        self, package_hash: bytes, core: int, *, timeout_secs: float = _DEFAULT_TIMEOUT_SECS
    ) -> Receipt:
        """Returns the receipt of a package that was just submitted to `core`."""
        return await wait_for_receipt(self._peers, package_hash, core, _get_deadline(timeout_secs))

    @_limit_concurrency
    async def find_guarantee(
        self, package_hash: bytes, *, timeout_secs: float = _DEFAULT_TIMEOUT_SECS
    ) -> Guarantee:
        """Returns the verified guarantee of a retained package (CE 205, CE 225).

        For a certified package it has the certified report, even if other reports repeat
        `package_hash` and a third of the validators are faulty. Raises `UnavailableError`.
        """
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_secs):
                return await run_with_clock_sync(find_guarantee, self._peers, package_hash)
        raise UnavailableError(
            f"no guarantee of package 0x{package_hash.hex()} within {timeout_secs:.1f} s"
        )

    @_limit_concurrency
    async def collect_receipt(self, guarantee: Guarantee) -> Receipt:
        """Collects new assurances (CE 206). Raises `UnavailableError` without a quorum."""
        await self._peers.verify_guarantee(guarantee, guarantee.report.package_hash)
        return await run_with_clock_sync(collect_receipt, self._peers, guarantee)

    async def verify_receipt(self, contents: bytes) -> Receipt:
        """Verifies a receipt file against the records that validators hold (CE 233).

        Raises `InvalidDataError`, or `UnavailableError` if no validator has the records.
        """
        with suppress(InvalidDataError, UnavailableError):
            return verify_receipt(self.network, contents)
        for record in decode_receipt(self.network, contents).records:
            await self._peers.fetch_schedule(record.first_epoch)
            await self._peers.confirm_record(record.first_epoch)
        return verify_receipt(self.network, contents)

    @_limit_concurrency
    async def describe_package(self, guarantee: Guarantee) -> Description:
        """Fetches the package of `guarantee` from a guarantor (CE 247), or else from shards."""
        return await run_with_clock_sync(describe_package, self._peers, guarantee)

    @_limit_concurrency
    async def list_packages(
        self, core: int, *, from_slot: int = 0, end_slot: int | None = None
    ) -> list[ListedPackage]:
        """Returns the retained packages of `core` anchored before `end_slot`, oldest first.

        Raises `UnavailableError` if too few synced validators answer for a complete list. If only
        the end of the schedule is unconfirmed, that is an `IncompleteListingError` with packages.
        """
        self.network.parameters.check_core(core)
        await self.sync_clock()
        max_end_slot = self.network.parameters.get_anchor_end_slot()
        end_slot = max_end_slot if end_slot is None else min(end_slot, max_end_slot)
        return await list_packages(self._peers, core, range(from_slot, end_slot))

    def follow_packages(self, cursor: Cursor) -> Follower:
        """Returns an async iterator over each certified package that `cursor` has not passed."""
        return Follower(self._peers, cursor)

    async def fetch_segments(
        self, guarantee: Guarantee, indices: Sequence[int], *, from_shards: bool = False
    ) -> list[Segment]:
        """Returns proven exports from a signer, or else from any R validators' shards."""
        read = partial(
            fetch_segments, guarantee=guarantee, indices=indices, from_shards=from_shards
        )
        return await self._run_transfer(len(indices) * SEGMENT_SIZE, read)

    async def fetch_bundle(self, guarantee: Guarantee) -> Bundle:
        """Rebuilds the bundle from shards (CE 138), and verifies it against the package hash.

        It also encodes the bundle and the exports again, so that all readers get the same result.
        """
        report = guarantee.report
        await self._peers.verify_guarantee(guarantee, report.package_hash)

        async def read_bundle(peers: Peers) -> Bundle:
            encoding = await fetch_bundle(
                peers, await peers.fetch_holders(report.anchor_slot), report
            )
            segments = await fetch_segments(peers, guarantee, range(report.export_count))
            inputs = (self.network.parameters, encoding, [each.data for each in segments])
            erasure_root, _ = await asyncio.to_thread(compute_roots, *inputs, self._binary)
            if erasure_root != report.erasure_root:
                raise InvalidDataError(
                    f"shards of report 0x{report.hash.hex()} are not one encoding"
                )
            return await asyncio.to_thread(verify_bundle, self.network, report, encoding)

        size = max(report.bundle_length, report.export_count * SEGMENT_SIZE)
        return await self._run_transfer(size, read_bundle)

    async def fetch_file(self, guarantee: Guarantee, *, from_shards: bool = False) -> bytes:
        """Returns the data that a `publish` package exported, or a PVM program's input."""
        if guarantee.report.digests[0].code_hash != PUBLISH_CODE_HASH:
            return (await self.fetch_bundle(guarantee)).get_program_input()
        size, indices = guarantee.report.get_file_size(), range(guarantee.report.export_count)
        segments = await self.fetch_segments(guarantee, indices, from_shards=from_shards)
        return b"".join(segment.data for segment in segments)[:size]

    async def sync_clock(self) -> bool:
        """Follows the network's time if that is ahead of the local clock, and returns whether the
        current slot moved. Call it before `build_package`, which reads only the known time."""
        return await sync_clock(self._peers)

    async def fetch_schedule(self) -> None:
        """Adds the records of all epochs up to the current one to `network`."""
        current_epoch = await self._peers.fetch_current_epoch()
        await self._peers.fetch_schedule_range(range(current_epoch))
        for epoch in range(current_epoch + 1):
            await self._peers.confirm_record(epoch)

    async def _run_transfer(self, size: int, read: Callable[[Peers], Awaitable[T]]) -> T:
        return await self._read_limiter.run_transfer(
            size, lambda: run_with_clock_sync(read, self._peers)
        )


def _get_deadline(timeout_secs: float) -> float:
    return asyncio.get_running_loop().time() + timeout_secs
