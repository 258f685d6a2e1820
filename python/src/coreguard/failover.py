"""Tries a core's guarantors in turn, and records why none of them returned a receipt."""

import asyncio
import math
import time
from collections.abc import Callable, Sequence
from contextlib import aclosing, suppress

from .clock import confirm_clock_error, get_lead_ms, sync_clock
from .codec import Reader, decode_exact
from .errors import (
    ClockError,
    CoreguardError,
    InvalidDataError,
    OutcomeUnknownError,
    Reason,
    RefusedError,
    UnavailableError,
)
from .lookup import NodeStatus, request_node_status
from .network import MAX_CLOCK_SKEW_MS, Validator
from .package import PackageHeader
from .peers import Peers
from .receipt import Certificate, Guarantee, Receipt
from .transport import Connection

GuaranteeCallback = Callable[[Guarantee], None]

_MAX_STATUS_BUFFER_SIZE = 1 << 20
_MIN_RETRY_SECS = 0.25
# A wrong local clock causes these, but so does any delay across a rotation or the signing window.
_TIMING_REASONS = {Reason.NOT_ASSIGNED, Reason.STALE_ANCHOR, Reason.FUTURE_ANCHOR}
# These follow from another validator's failure.
_SECONDARY_REASONS = {Reason.NO_COSIGNER, Reason.NO_QUORUM, Reason.TIMEOUT}
# The retries that another obstacle causes can lead to these.
_LOAD_REASONS = {Reason.RATE_LIMITED, Reason.OVERLOADED}


class Failover:
    """The attempts to get one package's receipt from its guarantors."""

    def __init__(
        self,
        peers: Peers,
        package_hash: bytes,
        core: int,
        deadline: float,
        header: PackageHeader | None = None,
        on_guarantee: GuaranteeCallback | None = None,
    ) -> None:
        self.guarantee: Guarantee | None = None
        """The last verified guarantee."""
        self.cause: CoreguardError | None = None
        """The most specific error so far."""
        self._peers = peers
        self._package_hash = package_hash
        self._core = core
        self._header = header
        self._on_guarantee = on_guarantee
        # A guarantor that reports progress forever must leave time for the other two.
        self._attempt_timeout_secs = (deadline - asyncio.get_running_loop().time()) / 3
        self._is_clock_checked = False
        self._refusals: dict[Validator, RefusedError] = {}
        self._retry_times: dict[Validator, float] = {}

    async def request_receipt(
        self, kind: int, messages: Sequence[bytes], end_slot: float = math.inf
    ) -> Receipt | None:
        """Returns `None` from `end_slot` on, or once further attempts would be refused too."""
        peers = self._peers
        while peers.network.parameters.get_current_slot() < end_slot:
            guarantors = peers.sort_validators(await peers.fetch_guarantors(self._core))
            if self._is_refused_permanently(guarantors):
                break
            ready = [v for v in guarantors if self._retry_times.get(v, 0) <= time.monotonic()]
            if not guarantors:
                self.record_error(
                    UnavailableError("no schedule record covers the local clock's slot")
                )
                await self._check_clock(await peers.fetch_current_validators())
            if not ready:
                await asyncio.sleep(_MIN_RETRY_SECS)
            elif receipt := await self._try_guarantor(ready[0], guarantors, kind, messages):
                return receipt
        return None

    def is_expected(self, guarantee: Guarantee) -> bool:
        """Two guarantors of any other core or slot could sign a report with the package's hash."""
        report = guarantee.report
        return report.matches_package(self._header) if self._header else report.core == self._core

    def count_refusals(self, reason: Reason) -> int:
        """Returns the number of guarantors whose last refusal had `reason`."""
        return sum(refusal.reason == reason for refusal in self._refusals.values())

    def record_guarantee(self, guarantee: Guarantee) -> None:
        self.guarantee = guarantee
        if self._on_guarantee:
            self._on_guarantee(guarantee)

    def record_error(self, error: CoreguardError) -> None:
        if self.cause is None or _get_specificity(error) >= _get_specificity(self.cause):
            self.cause = error

    def build_unknown_error(self) -> OutcomeUnknownError:
        cause = self.cause or UnavailableError("no validator finished before timeout_secs")
        return OutcomeUnknownError(self._package_hash, cause)

    def _is_refused_permanently(self, guarantors: Sequence[Validator]) -> bool:
        if sum(refusal.is_permanent for refusal in self._refusals.values()) >= 2:
            return True
        # One guarantor that knows an imported root is enough, so each must have been tried.
        return (
            all(validator in self._retry_times for validator in guarantors)
            and self.count_refusals(Reason.UNKNOWN_ROOT) == len(self._refusals) >= 2
        )

    async def _try_guarantor(
        self,
        validator: Validator,
        guarantors: Sequence[Validator],
        kind: int,
        messages: Sequence[bytes],
    ) -> Receipt | None:
        async def read_statuses(connection: Connection, _: Validator) -> Receipt:
            guarantee = None
            with connection.open_stream(kind, messages, _MAX_STATUS_BUFFER_SIZE) as stream:
                while (message := await stream.receive_message()) is not None:
                    match decode_exact(message, _read_status):
                        case Guarantee() as status:
                            await self._peers.verify_guarantee(status, self._package_hash)
                            if not self.is_expected(status):
                                raise InvalidDataError("guarantee contradicts the package")
                            if not guarantee:
                                self.record_guarantee(status)
                            guarantee = status
                        case Certificate() as status if guarantee:
                            return await self._peers.verify_certificate(status, guarantee)
            raise InvalidDataError("statuses ended without a guarantee and its certificate")

        retry_secs = _MIN_RETRY_SECS
        try:
            return await self._peers.query_once(
                validator, read_statuses, self._attempt_timeout_secs
            )
        except CoreguardError as error:
            self.record_error(error)
            if isinstance(error, RefusedError):
                self._refusals[validator] = error
                retry_secs = (
                    math.inf if error.is_permanent else max(retry_secs, error.retry_ms / 1000)
                )
                if error.reason in _TIMING_REASONS:
                    await self._check_clock(guarantors)
        self._retry_times[validator] = time.monotonic() + retry_secs
        return None

    async def _check_clock(self, validators: Sequence[Validator]) -> None:
        """Compares the local clock with those of three of `validators`, once."""
        if not self._is_clock_checked:
            statuses = await _poll_statuses(self._peers, validators[:3], lambda _: True)
            self._is_clock_checked = len(statuses) >= 2
            if error := await _correct_clock(self._peers, statuses):
                self.record_error(error)


async def wait_for_signable_slot(peers: Peers, core: int, deadline: float) -> int:
    """Returns the current slot once two guarantors of `core` accept it as an anchor slot."""
    parameters = peers.network.parameters
    get_current_slot = parameters.get_current_slot
    window_ms = len(parameters.get_signing_window(0)) * parameters.slot_ms

    def is_signing(status: NodeStatus) -> bool:
        anchor_slot = status.first_signable_anchor
        is_time_near = abs(get_lead_ms(peers, status)) <= window_ms
        return is_time_near and anchor_slot is not None and anchor_slot <= get_current_slot()

    error: ClockError | None = None
    with suppress(TimeoutError):
        async with asyncio.timeout_at(deadline):
            while True:
                statuses = await _poll_statuses(
                    peers, await peers.fetch_guarantors(core), is_signing
                )
                error = await _correct_clock(peers, statuses)
                if error and abs(error.offset_ms) > window_ms:
                    break
                if sum(map(is_signing, statuses)) >= 2:
                    return get_current_slot()
                await asyncio.sleep(_MIN_RETRY_SECS)
    cause = error or f"fewer than two guarantors of core {core} are signing"
    raise UnavailableError(f"no new package was sent: {cause}")


async def _correct_clock(peers: Peers, statuses: Sequence[NodeStatus]) -> ClockError | None:
    """Follows the network's time if `statuses` differ from the client's, and returns the error
    that two thirds of the validators then show."""
    leads_ms = [get_lead_ms(peers, status) for status in statuses]
    # By a slow clock, the guarantors may be replaced validators that have stopped.
    if (not statuses or min(leads_ms) < -MAX_CLOCK_SKEW_MS) and await sync_clock(peers):
        return None
    if sum(abs(lead_ms) > MAX_CLOCK_SKEW_MS for lead_ms in leads_ms) < 2:
        return None
    return await confirm_clock_error(peers)


async def _poll_statuses(
    peers: Peers, validators: Sequence[Validator], is_sufficient: Callable[[NodeStatus], bool]
) -> list[NodeStatus]:
    """Returns the statuses of `validators`, as soon as two of them satisfy `is_sufficient`."""
    statuses: list[NodeStatus] = []
    async with aclosing(peers.poll_validators(validators, request_node_status)) as replies:
        async for status in replies:
            statuses.append(status)
            if sum(map(is_sufficient, statuses)) == 2:
                break
    return statuses


def _get_specificity(error: CoreguardError) -> int:
    match error:
        case RefusedError() if error.reason in _TIMING_REASONS:
            return 0
        case RefusedError() if error.reason in _SECONDARY_REASONS:
            return 2
        case RefusedError() if error.reason in _LOAD_REASONS:
            return 3
        case RefusedError():
            return 4
        case ClockError():
            return 5
    return 1


def _read_status(reader: Reader) -> Guarantee | Certificate | None:
    """Decodes a status. Progress, which cannot be verified, is `None`."""
    match reader.read_tag(4):
        case 0:
            reader.read_bytes(1 + 4)
            return None
        case 1:
            return Guarantee.read(reader)
        case 2:
            return Certificate.read(reader)
        case _:
            raise RefusedError(reader.read_int(1), reader.read_int(4))
