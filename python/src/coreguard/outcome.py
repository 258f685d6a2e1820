"""Decides what a builder is told. A refusal is unsigned, and so never decides an outcome."""

import asyncio
from contextlib import aclosing, suppress

from .codec import encode_int
from .errors import ExpiredError, OutcomeUnknownError, Reason, RejectedError, UnavailableError
from .failover import Failover, GuaranteeCallback
from .imports import find_import_beyond_exports
from .lookup import collect_receipt, request_guarantees, request_node_status
from .network import MAX_CLOCK_SKEW_MS, Parameters, Validator
from .package import Package, PackageHeader, verify_package
from .peers import Peers
from .receipt import Guarantee, Receipt
from .search import find_guarantee
from .transport import Connection

# How long after the signing window a validator may still accept a pushed shard.
_DISTRIBUTION_SLOTS = 7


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


def get_denial_slots(parameters: Parameters, anchor_slot: int) -> range:
    """Returns the slots in which a validator that lacks a guarantee has never assured it, and
    accepts no push of it any more."""
    end_slot = parameters.get_signing_window(anchor_slot).stop + _DISTRIBUTION_SLOTS
    first_slot = end_slot + 2 * MAX_CLOCK_SKEW_MS // parameters.slot_ms + 1
    return range(first_slot, parameters.get_retention_end_slot(anchor_slot))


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
        self._denial_slots = get_denial_slots(self._parameters, header.anchor_slot)
        self._denying_indices: set[int] = set()

    async def resolve_outcome(self) -> Receipt:
        failover = self._failover
        if failover.count_refusals(Reason.INDEX_OUT_OF_RANGE) and (
            missing := await find_import_beyond_exports(self._peers, self._header.imports)
        ):
            detail = f"0x{missing.source.hex()} has no segment {missing.segment_index}"
            raise RejectedError(Reason.INDEX_OUT_OF_RANGE, detail)
        while failover.guarantee is None:
            await self._check_rosters()
            if guarantee := await self._poll_guarantee():
                failover.record_guarantee(guarantee)
                break
            self._check_absence()
            await self._sleep_one_slot()
        guarantee = failover.guarantee
        assert guarantee
        while True:
            try:
                return await collect_receipt(self._peers, guarantee)
            except UnavailableError as error:
                failover.record_error(error)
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
        """Asks each validator that is not in `_denying_indices`, and extends that set."""
        indices = {
            validator: index
            for index, validator in enumerate(await self._peers.fetch_current_validators())
            if index not in self._denying_indices
        }
        has_reports = False

        async def look_up_package(connection: Connection, validator: Validator) -> Guarantee | None:
            nonlocal has_reports
            # The status comes first, so that its time is a lower bound for that of the lookup.
            status = await request_node_status(connection, validator)
            guarantees = await request_guarantees(self._peers, connection, self._package_hash)
            if not guarantees and self._parameters.get_slot(status.time_ms) in self._denial_slots:
                self._denying_indices.add(indices[validator])
            has_reports |= bool(guarantees)
            return next(filter(self._failover.is_expected, guarantees), None)

        async with aclosing(self._peers.poll_validators(indices, look_up_package)) as guarantees:
            async for guarantee in guarantees:
                if guarantee:
                    return guarantee
        # Four newer reports hide the expected one from CE 205.
        return await self._search_guarantee() if has_reports else None

    async def _search_guarantee(self) -> Guarantee | None:
        with suppress(UnavailableError):
            guarantee = await find_guarantee(self._peers, self._package_hash)
            if self._failover.is_expected(guarantee):
                return guarantee
        return None

    def _check_absence(self) -> None:
        """Raises the outcome of a package without a guarantee, unless waiting can change it."""
        failover, slot = self._failover, self._parameters.get_current_slot()
        if self._has_expired():
            raise ExpiredError(self._package_hash, failover.cause)
        if slot < self._window.stop and failover.count_refusals(Reason.STALE_ANCHOR) < 2:
            raise failover.build_unknown_error()
        if slot >= self._denial_slots.stop:
            cause = UnavailableError(f"its retention ended at slot {self._denial_slots.stop}")
            raise OutcomeUnknownError(self._package_hash, cause)
        failover.cause = failover.cause or UnavailableError(
            f"its signing window ended at slot {self._window.stop}, and a quorum that includes all "
            f"its guarantors must deny a guarantee from slot {self._denial_slots.start} on"
        )

    def _has_expired(self) -> bool:
        network, core = self._peers.network, self._header.core
        return (
            len(self._denying_indices) >= self._parameters.quorum
            and self._is_window_covered()
            and all(
                self._denying_indices.issuperset(network.get_guarantors(core, slot))
                for slot in self._window
            )
        )

    def _list_epochs(self) -> range:
        get_epoch = self._parameters.get_epoch
        return range(get_epoch(self._window[0]), get_epoch(self._window[-1]) + 1)

    def _is_window_covered(self) -> bool:
        return all(map(self._peers.network.find_record, self._list_epochs()))

    async def _sleep_one_slot(self) -> None:
        await asyncio.sleep(self._parameters.slot_ms / 1000)
