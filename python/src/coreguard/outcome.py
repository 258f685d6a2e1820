"""Decides what a builder is told. A refusal is unsigned, and so never decides an outcome."""

import asyncio
from contextlib import aclosing, suppress

from .certificate import collect_receipt
from .clock import check_retention
from .codec import encode_int
from .errors import ExpiredError, OutcomeUnknownError, Reason, RejectedError, UnavailableError
from .failover import Failover, GuaranteeCallback
from .hedging import cancel_tasks
from .imports import find_import_beyond_exports
from .lookup import fetch_guarantee, request_guarantees
from .network import Validator
from .package import Package, PackageHeader, verify_package
from .peers import Peers
from .receipt import Guarantee, Receipt
from .seals import fetch_closed_slots, get_settled_slot
from .search import find_guarantee
from .transport import Connection

# A watch usually ends sooner, and spares the other validators a lookup.
_LOOKUP_DELAY_SECS = 0.5


async def submit_package(
    peers: Peers, package: Package, deadline: float, on_guarantee: GuaranteeCallback | None
) -> Receipt:
    """Sends `package` (CE 200) during its signing window, and looks it up afterwards."""
    header = verify_package(peers.network, package)
    window = peers.network.parameters.get_signing_window(header.anchor_slot)
    failover = Failover(peers, package.hash, header.core, deadline, header, on_guarantee)
    messages = [encode_int(header.core, 2) + package.encoding, package.extrinsic_data]
    with suppress(TimeoutError):
        async with asyncio.timeout_at(deadline):
            receipt = await failover.request_receipt(200, messages, window.stop)
            return (
                receipt or await _Resolver(peers, package.hash, header, failover).resolve_outcome()
            )
    raise failover.build_unknown_error()


async def wait_for_receipt(
    peers: Peers, package_hash: bytes, core: int, deadline: float
) -> Receipt:
    """Watches (CE 201) the current guarantors. They do not know a package of an earlier rotation,
    so it also looks the package up."""
    failover = Failover(peers, package_hash, core, deadline)

    async def look_up_receipt() -> Receipt:
        await asyncio.sleep(_LOOKUP_DELAY_SECS)
        while True:
            with suppress(UnavailableError):
                guarantee = await find_guarantee(peers, package_hash)
                if failover.is_expected(guarantee):
                    return await collect_receipt(peers, guarantee)
            await asyncio.sleep(peers.network.parameters.slot_ms / 1000)

    watch = failover.request_receipt(201, [package_hash])
    tasks = [asyncio.create_task(watch), asyncio.create_task(look_up_receipt())]
    try:
        with suppress(TimeoutError):
            async with asyncio.timeout_at(deadline):
                for task in asyncio.as_completed(tasks):
                    if receipt := await task:
                        return receipt
    finally:
        await cancel_tasks(tasks)
    raise failover.build_unknown_error()


class _Resolver:
    """Finds the outcome of a package that is no longer being sent."""

    def __init__(
        self, peers: Peers, package_hash: bytes, header: PackageHeader, failover: Failover
    ) -> None:
        self._peers = peers
        self._package_hash = package_hash
        self._header = header
        self._failover = failover
        self._parameters = peers.network.parameters
        self._window = self._parameters.get_signing_window(header.anchor_slot)
        self._settled_slot = get_settled_slot(self._parameters, header.anchor_slot)

    async def resolve_outcome(self) -> Receipt:
        failover = self._failover
        if (
            failover.guarantee is None
            and failover.count_refusals(Reason.INDEX_OUT_OF_RANGE)
            and (missing := await find_import_beyond_exports(self._peers, self._header.imports))
        ):
            detail = f"0x{missing.source.hex()} has no segment {missing.segment_index}"
            raise RejectedError(Reason.INDEX_OUT_OF_RANGE, detail)
        while failover.guarantee is None:
            await self._check_rosters()
            if guarantee := await self._poll_guarantee():
                failover.record_guarantee(guarantee)
                break
            await self._check_exclusion()
            await self._check_retention()
            self._check_absence()
            await self._sleep_one_slot()
        guarantee = failover.guarantee
        assert guarantee
        while True:
            try:
                return await collect_receipt(self._peers, guarantee)
            except UnavailableError as error:
                failover.record_error(error)
            await self._check_retention()
            await self._check_exclusion()
            # `guarantee` came from one validator, and another report may be the certified one.
            guarantee = await self._search_guarantee() or guarantee
            await self._sleep_one_slot()

    async def _check_rosters(self) -> None:
        """Raises `RejectedError` if no roster of the signing window permits the package."""
        with suppress(UnavailableError):
            for epoch in self._list_epochs():
                await self._peers.fetch_schedule(epoch)
        if not self._is_window_covered():
            return
        header = self._header
        rosters = [self._peers.network.get_record(epoch).roster for epoch in self._list_epochs()]
        rosters = [r for r in rosters if header.authorizer_hash in r.authorizers[header.core]]
        if not rosters:
            raise RejectedError(
                Reason.UNAUTHORIZED, f"the schedule does not list its key for core {header.core}"
            )
        if not any(all(item.is_permitted(roster) for item in header.items) for roster in rosters):
            raise RejectedError(Reason.UNKNOWN_CODE, "the schedule does not list its programs")

    async def _poll_guarantee(self) -> Guarantee | None:
        validators = await self._peers.fetch_current_validators()
        has_reports = False

        async def look_up_package(connection: Connection, _: Validator) -> Guarantee | None:
            nonlocal has_reports
            guarantees = await request_guarantees(self._peers, connection, self._package_hash)
            has_reports |= bool(guarantees)
            return next(filter(self._failover.is_expected, guarantees), None)

        # Any quorum has an honest holder of a certified report.
        quorum, answer_count = self._parameters.quorum, 0
        async with aclosing(self._peers.poll_pooled(validators, look_up_package)) as guarantees:
            async for guarantee in guarantees:
                if guarantee:
                    return guarantee
                if (answer_count := answer_count + 1) == quorum:
                    break
        # Four newer reports hide the expected one from CE 205.
        return await self._search_guarantee() if has_reports else None

    async def _search_guarantee(self) -> Guarantee | None:
        with suppress(UnavailableError):
            guarantee = await find_guarantee(self._peers, self._package_hash)
            if self._failover.is_expected(guarantee):
                return guarantee
        return None

    async def _check_exclusion(self) -> None:
        """Raises `ExpiredError` if a quorum has excluded every report of the package."""
        peers, slot = self._peers, self._header.anchor_slot
        if self._parameters.get_current_slot() < self._settled_slot:
            return
        with suppress(UnavailableError):
            closed = await fetch_closed_slots(peers, [self._header.core], range(slot, slot + 1))
            validators = await peers.fetch_current_validators()
            # A list has only report hashes, so each one must prove to be another package's.
            for position in closed.positions:
                guarantee = await fetch_guarantee(peers, validators, position.report_hash)
                if guarantee.report.package_hash == self._package_hash:
                    return
            if closed.end_slot > slot:
                raise ExpiredError(self._package_hash, self._failover.cause)

    async def _check_retention(self) -> None:
        """Raises `OutcomeUnknownError` once validators need not know the package any more."""
        try:
            await check_retention(self._peers, self._header.anchor_slot)
        except UnavailableError as cause:
            raise OutcomeUnknownError(self._package_hash, cause) from cause

    def _check_absence(self) -> None:
        """Raises the outcome of a package without a guarantee, unless waiting can change it."""
        failover, slot = self._failover, self._parameters.get_current_slot()
        if slot < self._window.stop and failover.count_refusals(Reason.STALE_ANCHOR) < 2:
            raise failover.build_unknown_error()
        failover.cause = failover.cause or UnavailableError(
            f"its signing window ended at slot {self._window.stop}, and a quorum must exclude it "
            f"from slot {self._settled_slot} on"
        )

    def _list_epochs(self) -> range:
        get_epoch = self._parameters.get_epoch
        return range(get_epoch(self._window[0]), get_epoch(self._window[-1]) + 1)

    def _is_window_covered(self) -> bool:
        return all(map(self._peers.network.find_record, self._list_epochs()))

    async def _sleep_one_slot(self) -> None:
        await asyncio.sleep(self._parameters.slot_ms / 1000)
