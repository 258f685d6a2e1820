"""Fetches schedule records (CE 233) from several validators, and counts their senders."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

from .codec import encode_int
from .errors import UnavailableError
from .hedging import run_hedged
from .network import Network, Record, Validator, decode_record_deltas
from .transport import Connection

_Request = Callable[[Connection, Validator], Awaitable[None]]

_MAX_RECORD_LIST_SIZE = 16 << 20
_MAX_EPOCH = 2**32 - 1
# A validator may hold a second signed record for an epoch.
_MIN_SENDER_COUNT = 3
# After this time one sender suffices, because a client may reach only its bootstrap peer.
_AGREEMENT_TIMEOUT_SECS = 1.0


async def search_records(
    network: Network,
    epochs: range,
    validators: Sequence[Validator],
    query_validator: Callable[[Validator, _Request], Awaitable[None]],
    *,
    allow_unconfirmed: bool,
) -> tuple[list[Record], bool]:
    """Returns the first missing records of `epochs`, and whether enough validators sent them."""
    required_count = min(_MIN_SENDER_COUNT, network.parameters.validator_count // 3 + 1)
    gap_start, loop = network.get_gap_start(epochs.start), asyncio.get_running_loop()
    bounds = (gap_start, epochs.start, epochs.stop)
    request = b"".join(encode_int(min(bound, _MAX_EPOCH), 4) for bound in bounds)
    # Each key has the signatures of a prefix of a page, since some validators hold more records.
    senders: dict[bytes, set[bytes]] = defaultdict(set)
    best_records: list[Record] = []
    best_count = 0
    timeout = asyncio.timeout(None)

    async def request_records(connection: Connection, validator: Validator) -> None:
        nonlocal best_count, best_records
        [page] = await connection.send_request(233, [request], 1, _MAX_RECORD_LIST_SIZE)
        records = []

        def append_record(record: Record) -> Record:
            records.append(record)
            return record

        # Each record is verified before the next one is decoded.
        deltas = decode_record_deltas(page, network.records[0].roster)
        network.insert_records(map(append_record, deltas))
        if not records or not gap_start <= records[0].first_epoch <= epochs.start:
            raise UnavailableError(f"the schedule ends at epoch {gap_start}")
        answered.add(validator)
        prefix = b""
        for length, record in enumerate(records, 1):
            prefix += record.signature
            senders[prefix].add(validator.ed25519)
            if (len(senders[prefix]), length) > (best_count, len(best_records)):
                best_count, best_records = len(senders[prefix]), records[:length]
        if allow_unconfirmed and timeout.when() is None:
            timeout.reschedule(loop.time() + _AGREEMENT_TIMEOUT_SECS)

    async def ask_validator(validator: Validator) -> None:
        await query_validator(validator, request_records)

    answered: set[Validator] = set()
    try:
        with suppress(TimeoutError):
            async with timeout:
                while best_count < required_count:
                    remaining = [each for each in dict.fromkeys(validators) if each not in answered]
                    await run_hedged(remaining, ask_validator, required_count - best_count)
    except UnavailableError as error:
        if not best_records:
            raise
        if not allow_unconfirmed:
            raise UnavailableError(
                f"{best_count} validators confirm the record of epoch {epochs.start}, "
                f"expected {required_count}"
            ) from error
    return best_records, best_count >= required_count
