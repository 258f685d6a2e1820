"""The client: submission and reads, with failover between validators."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from typing import Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .errors import ExpiredError, InvalidDataError, RejectedError, UnavailableError
from .failover import Failover, GuaranteeCallback, wait_for_signable_slot
from .journal import Journal, JournalEntry
from .merkle import SEGMENT_SIZE, Segment
from .network import Network
from .outcome import submit_package
from .package import Package, build_package
from .peers import Peers
from .receipt import Guarantee, Receipt
from .search import find_guarantee
from .segments import add_page_indices, rebuild_segments, request_segments, request_shards
from .transport import Connection

_DEFAULT_TIMEOUT_SECS = 90.0


class Client:
    """A builder's and reader's view of a network. Use it as `async with Client(network)`.

    Nothing that a validator sends is returned before it is verified.
    """

    def __init__(self, network: Network) -> None:
        self._peers = Peers(network)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self._peers.close()

    @property
    def network(self) -> Network:
        """The network, with every schedule record fetched so far."""
        return self._peers.network

    async def submit_package(
        self,
        package: Package,
        *,
        timeout_secs: float = _DEFAULT_TIMEOUT_SECS,
        on_guarantee: GuaranteeCallback | None = None,
    ) -> Receipt:
        """Returns the receipt of `package`, also if it was certified earlier in retention.

        `on_guarantee` is called once per validator that reports a valid guarantee. Raises
        `RejectedError`, `ExpiredError` or `OutcomeUnknownError`.
        """
        return await submit_package(self._peers, package, _get_deadline(timeout_secs), on_guarantee)

    async def submit_resumable(
        self,
        key: Ed25519PrivateKey,
        core: int,
        data: bytes,
        journal: Journal,
        *,
        imports: Sequence[tuple[bytes, int]] = (),
        timeout_secs: float = _DEFAULT_TIMEOUT_SECS,
        on_guarantee: GuaranteeCallback | None = None,
    ) -> Receipt:
        """Publishes `data` at most once, however often the call is interrupted and repeated.

        It continues with the package in `journal`, and signs a new one only if there is none or
        that one is rejected or has expired. Raises as `submit_package` does, and `ValueError` if
        `journal` was written for another `key`, `data` or `imports`.
        """
        self.network.parameters.check_core(core)
        deadline = _get_deadline(timeout_secs)

        def sign_package(core: int, slot: int) -> Package:
            return build_package(self.network, key, core, data, imports=imports, anchor_slot=slot)

        packages_by_core = {}
        for entry in journal.entries:
            package = packages_by_core[entry.core] = sign_package(entry.core, entry.anchor_slot)
            if package.hash != entry.package_hash:
                raise ValueError(
                    f"journal {journal.path} records package 0x{entry.package_hash.hex()}, "
                    "which has another network, key, data or imports"
                )
        for package in packages_by_core.values():
            with suppress(RejectedError, ExpiredError):
                return await submit_package(self._peers, package, deadline, on_guarantee)
        anchor_slot = await wait_for_signable_slot(self._peers, core, deadline)
        package = sign_package(core, anchor_slot)
        journal.append_entry(JournalEntry(core, anchor_slot, package.hash))
        return await submit_package(self._peers, package, deadline, on_guarantee)

    async def wait_for_receipt(
        self, package_hash: bytes, core: int, *, timeout_secs: float = _DEFAULT_TIMEOUT_SECS
    ) -> Receipt:
        """Watches (CE 201) a package that was just submitted to the guarantors of `core`."""
        deadline = _get_deadline(timeout_secs)
        failover = Failover(self._peers, package_hash, core, deadline)
        with suppress(TimeoutError):
            async with asyncio.timeout_at(deadline):
                if receipt := await failover.request_receipt(201, [package_hash]):
                    return receipt
        raise failover.build_unknown_error()

    async def find_guarantee(
        self, package_hash: bytes, *, timeout_secs: float = _DEFAULT_TIMEOUT_SECS
    ) -> Guarantee:
        """Returns the verified guarantee of a retained package (CE 205, CE 225).

        For a certified package it has the certified report, even if other reports repeat
        `package_hash` and a third of the validators are faulty. Raises `UnavailableError`.
        """
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_secs):
                return await find_guarantee(self._peers, package_hash)
        raise UnavailableError(
            f"no guarantee of package 0x{package_hash.hex()} within {timeout_secs:.1f} s"
        )

    async def fetch_segments(
        self, guarantee: Guarantee, indices: Sequence[int], *, from_shards: bool = False
    ) -> list[Segment]:
        """Returns proven exports from a signer, or else from any R validators' shards."""
        report = guarantee.report
        if invalid_indices := [i for i in indices if i not in range(report.export_count)]:
            raise ValueError(f"indices {invalid_indices} are outside {report.export_count} exports")
        await self._peers.verify_guarantee(guarantee, report.package_hash)
        if not indices:
            return []
        if not from_shards:
            guarantors = self.network.get_guarantors(report.core, guarantee.slot)
            signers = self._peers.sort_validators([guarantors[i] for i, _ in guarantee.signatures])
            with suppress(UnavailableError):
                return await self._peers.query_validators(
                    signers, lambda connection, _: request_segments(connection, report, indices)
                )
        with suppress(InvalidDataError):
            return await self._fetch_from_shards(guarantee, indices, is_justified=False)
        # Some shard was wrong. Justifications identify it.
        return await self._fetch_from_shards(guarantee, indices, is_justified=True)

    async def fetch_file(self, guarantee: Guarantee, *, from_shards: bool = False) -> bytes:
        """Returns the data that a `publish` package exported."""
        size, indices = guarantee.report.get_file_size(), range(guarantee.report.export_count)
        segments = await self.fetch_segments(guarantee, indices, from_shards=from_shards)
        return b"".join(segment.data for segment in segments)[:size]

    async def fetch_schedule(self) -> None:
        """Adds the records of all epochs up to the current one to `network`."""
        await self._peers.fetch_schedule_range(range(await self._peers.fetch_current_epoch()))

    async def _fetch_from_shards(
        self, guarantee: Guarantee, indices: Sequence[int], *, is_justified: bool
    ) -> list[Segment]:
        report = guarantee.report
        shard_size = SEGMENT_SIZE // self.network.parameters.recovery_threshold
        coded_indices = add_page_indices(report, indices)

        async def request_shard(connection: Connection, index: int) -> bytes:
            return await request_shards(
                connection, report, index, coded_indices, shard_size, is_justified=is_justified
            )

        holders = await self._peers.fetch_holders(report.anchor_slot)
        shards = await self._peers.collect_shards(holders, report.core, request_shard)
        return await asyncio.to_thread(rebuild_segments, report, indices, shards)


def _get_deadline(timeout_secs: float) -> float:
    return asyncio.get_running_loop().time() + timeout_secs
