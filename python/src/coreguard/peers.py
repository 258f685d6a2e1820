"""Requests to validators, and the schedule that says who they are."""

import asyncio
import logging
import random
import time
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import TypeVar

from .addresses import Dialer
from .errors import (
    BusyError,
    CoreguardError,
    InvalidDataError,
    Reason,
    RefusedError,
    UnavailableError,
)
from .hedging import cancel_tasks, run_hedged
from .network import Network, Validator
from .progress import observe_progress
from .receipt import Certificate, Guarantee, Receipt, build_receipt
from .record_search import search_records
from .transport import Connection, ConnectionPool

T = TypeVar("T")
Request = Callable[[Connection, Validator], Awaitable[T]]

_logger = logging.getLogger(__name__)

_PREFETCH_EPOCH_COUNT = 5
_READ_TIMEOUT_SECS = 30.0
# Each byte of a reply extends its timeout by the time that it takes at this rate.
_MIN_BYTES_PER_SEC = 4_000
_BUSY_TIMEOUT_SECS = 120.0
_BUSY_RETRY_SECS = 1.0
_POLL_TIMEOUT_SECS = 5.0
_MAX_POLL_CONNECTIONS = 32
_POLL_HEDGE_DELAY_SECS = 0.25


@dataclass(frozen=True)
class Holder:
    """A validator that holds or has held `index`."""

    index: int
    validator: Validator
    is_current: bool

    def __str__(self) -> str:
        return str(self.validator)


class Peers:
    """The validators of a network, as one client knows them."""

    def __init__(self, network: Network, bootstrap_peers: Sequence[Validator] = ()) -> None:
        self.network = network
        self.confirmed_network = network
        """`network` without the records that too few validators have sent. Receipts use it."""
        self.bootstrap_peers = bootstrap_peers
        self._dialer = Dialer(lambda: self.network, bootstrap_peers)
        self._pool = ConnectionPool(self._dial_validator)
        self._unreachable: set[Validator] = set()
        self._failure_times: dict[Validator, float] = {}
        self._poll_reply_times: dict[Validator, float] = {}

    def close(self) -> None:
        self._pool.close()
        self._dialer.close()

    async def _dial_validator(self, validator: Validator) -> Connection:
        start_time = time.monotonic()
        try:
            connection = await self._dialer.dial(validator)
        except BaseException:
            # A hedge that succeeds cancels the dial before its timeout.
            if time.monotonic() - start_time > _POLL_HEDGE_DELAY_SECS:
                self._unreachable.add(validator)
            raise
        self._unreachable.discard(validator)
        return connection

    async def verify_guarantee(self, guarantee: Guarantee, package_hash: bytes) -> None:
        if guarantee.report.package_hash != package_hash:
            raise InvalidDataError(f"guarantee is not for package 0x{package_hash.hex()}")
        await self.fetch_schedule(self.network.parameters.get_epoch(guarantee.slot))
        guarantee.verify(self.network)

    async def verify_certificate(self, certificate: Certificate, guarantee: Guarantee) -> Receipt:
        # Assurers may use the next epoch's keys, unless the schedule ends first.
        with suppress(UnavailableError):
            await self.fetch_schedule(certificate.epoch + 1)
            await self.confirm_record(certificate.epoch + 1)
        await self.confirm_record(self.network.parameters.get_epoch(guarantee.slot))
        await self.confirm_record(certificate.epoch)
        guarantee.verify(self.confirmed_network)
        certificate.verify(self.confirmed_network, guarantee)
        return build_receipt(self.confirmed_network, guarantee, certificate)

    async def fetch_guarantors(self, core: int) -> list[Validator]:
        """Returns the current guarantors of `core`, or none while the schedule is unavailable."""
        slot = self.network.parameters.get_current_slot()
        try:
            await self.fetch_schedule(self.network.parameters.get_epoch(slot))
        except UnavailableError:
            return []
        return list(self.network.get_guarantors(core, slot).values())

    async def fetch_current_epoch(self) -> int:
        """Returns the current epoch, or the last one if the schedule has ended."""
        parameters = self.network.parameters
        return await self.fetch_latest_epoch(parameters.get_epoch(parameters.get_current_slot()))

    async def fetch_latest_epoch(self, epoch: int) -> int:
        """Returns `epoch`, or the last one before it if the schedule has ended."""
        with suppress(UnavailableError):
            await self.fetch_schedule(epoch)
        return min(epoch, self.network.get_gap_start(epoch) - 1)

    async def fetch_current_validators(self) -> Sequence[Validator]:
        """Returns the validators of `fetch_current_epoch`."""
        epoch = await self.fetch_current_epoch()
        return self.network.get_record(epoch).roster.validators

    async def fetch_holders(self, first_slot: int) -> list[Holder]:
        """Returns each key of each index since `first_slot` at its last address, newest first."""
        current_epoch = await self.fetch_current_epoch()
        first_epoch = min(self.network.parameters.get_epoch(first_slot), current_epoch)
        with suppress(UnavailableError):
            await self.fetch_schedule_range(range(first_epoch, current_epoch))
        holders: dict[tuple[int, bytes], Holder] = {}
        for record in reversed(self.network.records):
            if record.first_epoch <= current_epoch and record.epochs.stop > first_epoch:
                for index, validator in enumerate(record.roster.validators):
                    if (key := (index, validator.ed25519)) not in holders:
                        holders[key] = Holder(index, validator, current_epoch in record.epochs)
        return list(holders.values())

    async def fetch_schedule_range(self, epochs: range) -> None:
        for epoch in epochs:
            await self.fetch_schedule(epoch, epochs.stop - epoch)

    async def fetch_schedule(self, epoch: int, epoch_count: int = _PREFETCH_EPOCH_COUNT) -> None:
        """Fetches records (CE 233) of up to `epoch_count` epochs, until one covers `epoch`."""
        while not self.network.find_record(epoch):
            await self._search_records(range(epoch, epoch + epoch_count), allow_unconfirmed=True)

    async def confirm_record(self, epoch: int) -> None:
        """Extends `confirmed_network` to `epoch` if `network` has it, or raises an error."""
        is_known = self.network.find_record(epoch) is not None
        while is_known and not self.confirmed_network.find_record(epoch):
            # The validators of an old record may have left.
            await self.fetch_current_epoch()
            epochs = range(epoch, epoch + _PREFETCH_EPOCH_COUNT)
            await self._search_records(epochs, allow_unconfirmed=False)

    async def _search_records(self, epochs: range, *, allow_unconfirmed: bool) -> None:
        """Adds one page of records, or raises `UnavailableError`."""
        base = self.network if allow_unconfirmed else self.confirmed_network
        is_base_confirmed = base is self.confirmed_network
        # All validators of the last known record may have left.
        validators = self.sort_validators(self.bootstrap_peers)
        for network in (self.network, base):
            validators += self.sort_validators(network.records[-1].roster.validators)
        records, is_agreed = await search_records(
            base, epochs, validators, self.query_validator, allow_unconfirmed=allow_unconfirmed
        )
        if not (is_agreed and is_base_confirmed):
            self.network = self.network.insert_records(records)
            return
        has_unconfirmed = self.network is not self.confirmed_network
        network = self.confirmed_network = self.confirmed_network.insert_records(records)
        if has_unconfirmed:
            # A conflict drops all unconfirmed records.
            with suppress(InvalidDataError):
                network = self.network.insert_records(records)
        self.network = network

    def sort_validators(self, validators: Iterable[Validator]) -> list[Validator]:
        """Orders `validators` randomly, with those that are unreachable or failed recently last."""
        return sorted(
            validators,
            key=lambda v: (v in self._unreachable, self._failure_times.get(v, 0), random.random()),
        )

    async def query_validator(
        self,
        validator: Validator,
        request: Request[T],
        timeout_secs: float = _READ_TIMEOUT_SECS,
    ) -> T:
        """As `query_once`, but repeats `request` on a new connection if the pooled one is stale."""
        connection = self._pool.find_open(validator)
        try:
            return await self.query_once(validator, request, timeout_secs)
        except UnavailableError:
            if connection is None or self._pool.find_open(validator) is connection:
                raise
        return await self.query_once(validator, request, timeout_secs)

    async def query_once(self, validator: Validator, request: Request[T], timeout_secs: float) -> T:
        has_replied = False

        def extend_timeout(size: int) -> None:
            nonlocal has_replied
            has_replied = True
            if (deadline := timeout.when()) and not timeout.expired():
                timeout.reschedule(deadline + size / _MIN_BYTES_PER_SEC)

        try:
            try:
                async with asyncio.timeout(timeout_secs) as timeout:
                    connection = await self._pool.get_connection(validator)
                    with observe_progress(extend_timeout):
                        return await request(connection, validator)
            except TimeoutError:
                raise UnavailableError(f"no result within {timeout_secs:.1f} s") from None
        except CoreguardError as error:
            _logger.info("validator %s: %s", validator, error)
            self._failure_times[validator] = time.monotonic()
            if isinstance(error, UnavailableError) and not has_replied:
                # After a restart, the validator ignores the old connection.
                self._pool.close_if_idle(validator)
            raise

    async def query_or_rebuild(
        self,
        validators: Iterable[Validator],
        request: Request[T],
        rebuild: Callable[[], Awaitable[T]],
    ) -> T:
        """Returns the first result of `request` or of `rebuild`, which reads shards. A failure or
        a delay starts the next source, and unreachable `validators` come after `rebuild`."""
        rebuild_error: CoreguardError | None = None

        async def fetch_result(validator: Validator | None) -> T:
            nonlocal rebuild_error
            if validator:
                return await self.query_validator(validator, request)
            try:
                return await rebuild()
            except CoreguardError as error:
                rebuild_error = error
                raise

        sources = [*self.sort_validators(validators), None]
        sources.sort(key=self._unreachable.__contains__)
        try:
            [result] = await run_hedged(sources, fetch_result)
        except UnavailableError as error:
            raise rebuild_error or error from None
        return result

    async def query_validators(self, validators: Sequence[Validator], request: Request[T]) -> T:
        """Returns the first result. Each failure or delay starts the next validator."""
        [result] = await run_hedged(validators, lambda each: self.query_validator(each, request))
        return result

    async def collect_shards(
        self,
        holders: Iterable[Holder],
        core: int,
        request_shard: Callable[[Connection, int], Awaitable[bytes]],
    ) -> dict[int, bytes]:
        """Returns R results of `request_shard` by shard index. Earlier holders are asked last."""
        parameters = self.network.parameters
        shard_indices = {each: parameters.get_shard_index(core, each.index) for each in holders}
        received_indices: set[int] = set()
        busy_indices: set[int] = set()

        async def fetch_shard(holder: Holder) -> tuple[int, bytes]:
            index = shard_indices[holder]
            try:
                shard = await self._query_while_busy(
                    holder.validator, lambda connection, _: request_shard(connection, index)
                )
            except BusyError:
                busy_indices.add(index)
                raise
            if index in received_indices:
                raise UnavailableError(f"another holder has sent shard {index}")
            received_indices.add(index)
            return index, shard

        # The first R shards need no decoding.
        order = sorted(shard_indices, key=lambda each: (not each.is_current, shard_indices[each]))
        order.sort(key=lambda each: each.validator in self._unreachable)
        try:
            return dict(await run_hedged(order, fetch_shard, parameters.recovery_threshold))
        except UnavailableError as error:
            if len(received_indices | busy_indices) < parameters.recovery_threshold:
                raise
            raise BusyError(f"{len(busy_indices)} validators are overloaded") from error

    async def _query_while_busy(self, validator: Validator, request: Request[T]) -> T:
        deadline = time.monotonic() + _BUSY_TIMEOUT_SECS
        while time.monotonic() < deadline:
            try:
                return await self.query_validator(validator, request)
            except RefusedError as error:
                if error.reason != Reason.OVERLOADED:
                    raise
            await asyncio.sleep(_BUSY_RETRY_SECS * (0.5 + random.random()))
        raise BusyError(f"validator {validator} is overloaded")

    async def poll_validators(
        self, validators: Iterable[Validator], request: Request[T]
    ) -> AsyncGenerator[T, None]:
        """Yields the result of each of `validators` that answers.

        Each connection is closed after its request: at one socket per validator, pooled
        connections would exceed the usual limit of 1,024 open files.
        """
        semaphore = asyncio.Semaphore(_MAX_POLL_CONNECTIONS)

        async def poll_validator(validator: Validator) -> T:
            async with semaphore:
                # The dial has its own timeouts, and its DNS lookup may take longer than a poll.
                connection = await self._dial_validator(validator)
                try:
                    async with asyncio.timeout(_POLL_TIMEOUT_SECS):
                        return await request(connection, validator)
                finally:
                    connection.disconnect()

        tasks = [asyncio.create_task(poll_validator(validator)) for validator in validators]
        try:
            for task in asyncio.as_completed(tasks):
                with suppress(CoreguardError, TimeoutError):
                    yield await task
        finally:
            await cancel_tasks(tasks)

    async def poll_pooled(
        self,
        validators: Iterable[Validator],
        request: Request[T],
        expected_count: int | None = None,
    ) -> AsyncGenerator[T, None]:
        """As `poll_validators`, for repeated polls: it keeps the connections.

        It asks the `expected_count` validators that answered most recently, and further ones after
        a failure or a delay, or if the caller continues.
        """
        order = self.sort_validators(validators)
        queue = deque(sorted(order, key=lambda each: -self._poll_reply_times.get(each, 0)))
        tasks: dict[asyncio.Task[T], Validator] = {}
        request_count = expected_count or len(queue)
        try:
            while queue or tasks:
                while queue and len(tasks) < min(max(request_count, 1), _MAX_POLL_CONNECTIONS):
                    validator = queue.popleft()
                    tasks[asyncio.create_task(self.query_validator(validator, request))] = validator
                done, _ = await asyncio.wait(
                    tasks, timeout=_POLL_HEDGE_DELAY_SECS, return_when=asyncio.FIRST_COMPLETED
                )
                if not done:
                    request_count = 2 * len(tasks)
                for task in done:
                    validator = tasks.pop(task)
                    if not isinstance(task.exception(), CoreguardError):
                        self._poll_reply_times[validator] = time.monotonic()
                        request_count -= 1
                        yield task.result()
        finally:
            await cancel_tasks(tasks)
