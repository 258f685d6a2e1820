"""The client: submission and reads, with failover between validators."""

import asyncio
import logging
import random
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from itertools import islice
from typing import Self, TypeVar

from .codec import Reader, decode_exact, encode_int
from .errors import CoreguardError, InvalidDataError, RefusedError, UnavailableError
from .merkle import SEGMENT_SIZE, Segment
from .network import Network, Validator, read_records
from .package import Package
from .receipt import Certificate, Guarantee, Receipt, build_receipt
from .segments import add_page_indices, rebuild_segments, request_segments, request_shards
from .transport import Connection, ConnectionPool

T = TypeVar("T")
GuaranteeCallback = Callable[[Guarantee], None]

_logger = logging.getLogger(__name__)

_MAX_STATUS_BUFFER_SIZE = 1 << 20
_MAX_LOOKUP_SIZE = 1 << 20
_MAX_RECORD_LIST_SIZE = 16 << 20
_MIN_RETRY_SECS = 0.25
_READ_TIMEOUT_SECS = 30.0
_HEDGE_DELAY_SECS = 0.5


class Client:
    """A builder's and reader's view of a network. Use it as `async with Client(network)`.

    Nothing that a validator sends is returned before it is verified.
    """

    def __init__(self, network: Network) -> None:
        self.network = network
        """The network, with every schedule record fetched so far."""
        self._pool = ConnectionPool(network.id)
        self._failure_times: dict[Validator, float] = {}

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self._pool.close()

    async def submit_package(
        self,
        package: Package,
        *,
        timeout_secs: float = 90.0,
        on_guarantee: GuaranteeCallback | None = None,
    ) -> Receipt:
        """Sends `package` to its guarantors in turn (CE 200) until one returns a certificate.

        `on_guarantee` is called once per guarantor that reports a valid guarantee. Raises
        `RefusedError` if two guarantors refuse permanently, and `UnavailableError` after
        `timeout_secs`.
        """
        messages = [encode_int(package.core, 2) + package.encoding, package.extrinsic_data]
        return await self._obtain_receipt(
            200, messages, package.hash, package.core, timeout_secs, on_guarantee
        )

    async def wait_for_receipt(
        self, package_hash: bytes, core: int, *, timeout_secs: float = 90.0
    ) -> Receipt:
        """Watches (CE 201) a package that was just submitted to the guarantors of `core`."""
        return await self._obtain_receipt(201, [package_hash], package_hash, core, timeout_secs)

    async def find_guarantee(self, package_hash: bytes) -> Guarantee:
        """Returns the verified guarantee of a retained package (CE 205)."""

        async def request_guarantee(connection: Connection, _: Validator) -> Guarantee:
            key = b"\1" + package_hash
            [reply] = await connection.send_request(205, [key], 1, _MAX_LOOKUP_SIZE)
            guarantees = decode_exact(
                reply, lambda reader: () if reader.read_tag(3) else reader.read_list(Guarantee.read)
            )
            if not guarantees:
                raise UnavailableError(f"package 0x{package_hash.hex()} is unknown")
            await self._verify_guarantee(guarantees[0], package_hash)
            return guarantees[0]

        validators = self._sort_validators(await self._fetch_current_validators())
        return (await self._query_validators(validators, request_guarantee))[0]

    async def fetch_segments(
        self, guarantee: Guarantee, indices: Sequence[int], *, from_shards: bool = False
    ) -> list[Segment]:
        """Returns proven exports from a signer, or else from any R validators' shards."""
        report = guarantee.report
        if invalid_indices := [i for i in indices if i not in range(report.export_count)]:
            raise ValueError(f"indices {invalid_indices} are outside {report.export_count} exports")
        await self._verify_guarantee(guarantee, report.package_hash)
        if not indices:
            return []
        if not from_shards:
            guarantors = self.network.get_guarantors(report.core, guarantee.slot)
            signers = self._sort_validators([guarantors[i] for i, _ in guarantee.signatures])
            with suppress(UnavailableError):
                [segments] = await self._query_validators(
                    signers, lambda connection, _: request_segments(connection, report, indices)
                )
                return segments
        with suppress(InvalidDataError):
            return await self._fetch_from_shards(guarantee, indices, is_justified=False)
        # Some shard was wrong. Justifications identify it.
        return await self._fetch_from_shards(guarantee, indices, is_justified=True)

    async def fetch_file(self, guarantee: Guarantee, *, from_shards: bool = False) -> bytes:
        """Returns the data that a `publish` package exported."""
        size, indices = guarantee.report.get_file_size(), range(guarantee.report.export_count)
        segments = await self.fetch_segments(guarantee, indices, from_shards=from_shards)
        return b"".join(segment.data for segment in segments)[:size]

    async def _obtain_receipt(
        self,
        kind: int,
        messages: Sequence[bytes],
        package_hash: bytes,
        core: int,
        timeout_secs: float,
        on_guarantee: GuaranteeCallback | None = None,
    ) -> Receipt:
        errors: dict[Validator, CoreguardError] = {}
        retry_times: dict[Validator, float] = {}
        rejecting_validators: set[Validator] = set()

        async def read_statuses(connection: Connection, _: Validator) -> Receipt:
            guarantee = None
            with connection.open_stream(kind, messages, _MAX_STATUS_BUFFER_SIZE) as stream:
                while (message := await stream.receive_message()) is not None:
                    match decode_exact(message, _read_status):
                        case Guarantee() as status:
                            await self._verify_guarantee(status, package_hash)
                            if on_guarantee and not guarantee:
                                on_guarantee(status)
                            guarantee = status
                        case Certificate() as status if guarantee:
                            return await self._verify_certificate(status, guarantee)
            raise InvalidDataError("statuses ended without a guarantee and its certificate")

        async def try_guarantor(validator: Validator) -> Receipt | None:
            try:
                # A guarantor that reports progress forever must leave time for the other two.
                return await self._query_validator(validator, read_statuses, timeout_secs / 3)
            except CoreguardError as error:
                errors[validator], retry_secs = error, _MIN_RETRY_SECS
                if isinstance(error, RefusedError):
                    retry_secs = max(retry_secs, error.retry_ms / 1000)
                    if error.is_permanent:
                        rejecting_validators.add(validator)
                        if len(rejecting_validators) == 2:
                            raise
                        retry_secs = timeout_secs
                retry_times[validator] = time.monotonic() + retry_secs
                return None

        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_secs):
                while True:
                    guarantors = self._sort_validators(await self._fetch_guarantors(core))
                    ready = [v for v in guarantors if retry_times.get(v, 0) <= time.monotonic()]
                    if not ready:
                        await asyncio.sleep(_MIN_RETRY_SECS)
                    elif receipt := await try_guarantor(ready[0]):
                        return receipt
        raise UnavailableError(
            f"package 0x{package_hash.hex()} has no receipt after timeout_secs={timeout_secs}, "
            f"and may still be certified: {_format_errors(errors) or 'no guarantor answered'}"
        )

    async def _verify_guarantee(self, guarantee: Guarantee, package_hash: bytes) -> None:
        if guarantee.report.package_hash != package_hash:
            raise InvalidDataError(f"guarantee is not for package 0x{package_hash.hex()}")
        await self._fetch_schedule(self.network.parameters.get_epoch(guarantee.slot))
        guarantee.verify(self.network)

    async def _verify_certificate(self, certificate: Certificate, guarantee: Guarantee) -> Receipt:
        # Assurers may use the next epoch's keys, unless the schedule ends first.
        with suppress(UnavailableError):
            await self._fetch_schedule(certificate.epoch + 1)
        certificate.verify(self.network, guarantee)
        return build_receipt(self.network, guarantee, certificate)

    async def _fetch_from_shards(
        self, guarantee: Guarantee, indices: Sequence[int], *, is_justified: bool
    ) -> list[Segment]:
        report, parameters = guarantee.report, self.network.parameters
        threshold = parameters.recovery_threshold
        shard_size, coded_indices = SEGMENT_SIZE // threshold, add_page_indices(report, indices)
        shard_indices = {
            validator: parameters.get_shard_index(report.core, index)
            for index, validator in enumerate(await self._fetch_current_validators())
        }

        async def request_shard(connection: Connection, holder: Validator) -> tuple[int, bytes]:
            index = shard_indices[holder]
            return index, await request_shards(
                connection, report, index, coded_indices, shard_size, is_justified=is_justified
            )

        # The first R shards need no decoding.
        holders = sorted(shard_indices, key=shard_indices.__getitem__)
        shards = await self._query_validators(holders, request_shard, threshold)
        return await asyncio.to_thread(rebuild_segments, report, indices, dict(shards))

    async def _fetch_guarantors(self, core: int) -> list[Validator]:
        """Returns the current guarantors of `core`, or none while the schedule is unavailable."""
        slot = self.network.parameters.get_current_slot()
        try:
            await self._fetch_schedule(self.network.parameters.get_epoch(slot))
        except UnavailableError:
            return []
        return list(self.network.get_guarantors(core, slot).values())

    async def _fetch_current_validators(self) -> Sequence[Validator]:
        """Returns the current validators, or the last ones if the schedule has ended."""
        parameters = self.network.parameters
        epoch = parameters.get_epoch(parameters.get_current_slot())
        with suppress(UnavailableError):
            await self._fetch_schedule(epoch)
        return (self.network.find_record(epoch) or self.network.records[-1]).roster.validators

    async def _fetch_schedule(self, epoch: int) -> None:
        """Fetches records (CE 210) until they cover `epoch`."""

        async def request_records(connection: Connection, _: Validator) -> Network:
            network = self.network
            request = encode_int(network.end_epoch, 4)
            [reply] = await connection.send_request(210, [request], 1, _MAX_RECORD_LIST_SIZE)
            records = decode_exact(reply, read_records)
            if not records:
                raise UnavailableError(f"the schedule ends at epoch {network.end_epoch}")
            extended = network.append_records(records)
            # A gap could hide a change of authority.
            if network.end_epoch + sum(each.epoch_count for each in records) != extended.end_epoch:
                raise InvalidDataError(f"records after epoch {network.end_epoch} have a gap")
            return extended

        while self.network.end_epoch <= epoch:
            validators = self._sort_validators(self.network.records[-1].roster.validators)
            [network] = await self._query_validators(validators, request_records)
            self.network = max(self.network, network, key=lambda each: each.end_epoch)

    def _sort_validators(self, validators: Iterable[Validator]) -> list[Validator]:
        """Orders `validators` randomly, with those that failed most recently last."""
        return sorted(validators, key=lambda v: (self._failure_times.get(v, 0), random.random()))

    async def _query_validator(
        self,
        validator: Validator,
        request: Callable[[Connection, Validator], Awaitable[T]],
        timeout_secs: float = _READ_TIMEOUT_SECS,
    ) -> T:
        try:
            try:
                async with asyncio.timeout(timeout_secs):
                    return await request(await self._pool.get_connection(validator), validator)
            except TimeoutError:
                raise UnavailableError(f"no result within {timeout_secs:.1f} s") from None
        except CoreguardError as error:
            _logger.info("validator %s: %s", validator, error)
            self._failure_times[validator] = time.monotonic()
            raise

    async def _query_validators(
        self,
        validators: Sequence[Validator],
        request: Callable[[Connection, Validator], Awaitable[T]],
        result_count: int = 1,
    ) -> list[T]:
        """Returns `result_count` results. Each failure or delay starts the next validator."""
        candidates = iter(validators)
        tasks: dict[asyncio.Task[T], Validator] = {}
        errors: dict[Validator, CoreguardError] = {}
        results: list[T] = []
        start_count = result_count
        try:
            while len(results) < result_count:
                for validator in islice(candidates, start_count):
                    task = asyncio.create_task(self._query_validator(validator, request))
                    tasks[task] = validator
                if not tasks:
                    raise UnavailableError(
                        f"{len(results)} of {len(validators)} validators answered, expected "
                        f"{result_count}: {_format_errors(errors)}"
                    )
                done, _ = await asyncio.wait(
                    tasks, timeout=_HEDGE_DELAY_SECS, return_when=asyncio.FIRST_COMPLETED
                )
                start_count = 0 if done else 1
                for task in done:
                    validator = tasks.pop(task)
                    try:
                        results.append(task.result())
                    except CoreguardError as error:
                        errors[validator] = error
                        start_count += 1
            return results[:result_count]
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)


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


def _format_errors(errors: dict[Validator, CoreguardError]) -> str:
    return "; ".join(f"{validator}: {error}" for validator, error in list(errors.items())[-3:])
