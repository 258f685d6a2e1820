"""Runs the mocks of the JSON configuration in the first argument, until standard input closes.
Each line of standard output is an event in JSON."""

import asyncio
import json
import sys
from collections.abc import Callable, Coroutine
from functools import partial
from pathlib import Path
from typing import Any

from ..wire import load_key
from . import chain, false_batches, false_parts, guarantor, lead, listings, shards, tickets
from .batch_transport import BatchConnection, BatchServer, BatchStream
from .coalition import NOT_FOUND, UNSUPPORTED, Coalition, Mock, Request
from .transport import Endpoint, Stream

HANDLERS = (
    chain.HANDLERS | guarantor.HANDLERS | listings.HANDLERS | shards.HANDLERS | tickets.HANDLERS
)
SENDERS = (
    chain.send_false_announcements,
    chain.send_false_records,
    lead.send_false_guarantee,
    lead.share_false_bundle,
    tickets.send_false_tickets,
)
BATCH_SENDERS = (*false_batches.SENDERS, false_parts.share_parts)
BATCH_RECEIVED = "batches: a validator's stream decodes as documented"


async def answer_stream(coalition: Coalition, number: int, stream: Stream) -> None:
    reason = NOT_FOUND
    try:
        [kind] = await stream.read_bytes(1)
        handlers = (
            HANDLERS | false_parts.HANDLERS if coalition.profile.has_batch_mocks else HANDLERS
        )
        if isinstance(stream, BatchStream):
            coalition.record_event(
                name=BATCH_RECEIVED, is_satisfied=kind in handlers, evidence=kind
            )
        if kind in handlers:
            await handlers[kind](Request(coalition, coalition.mocks[number], kind, stream))
        else:
            reason = UNSUPPORTED
            coalition.record_event(unsupported_kind=kind)
    finally:
        stream.close(reason)


def accept_stream(coalition: Coalition, number: int, stream: Stream) -> None:
    coalition.spawn_task(answer_stream(coalition, number, stream))


async def repeat_action(
    coalition: Coalition, action: Callable[[], Coroutine[Any, Any, None]]
) -> None:
    while True:
        coalition.spawn_task(action())
        await coalition.sleep_slots(coalition.rng.uniform(1, 5))


async def run_mocks(config: Any) -> None:
    coalition = Coalition(config)
    for number, entry in enumerate(config["mocks"]):
        key = load_key(Path(entry["key_file"]))
        acceptor = partial(accept_stream, coalition, number)
        endpoint = Endpoint(key, coalition.alpn, acceptor)
        if coalition.profile.has_batch_mocks:
            endpoint = Endpoint(
                key, f"{coalition.alpn}/batch", acceptor, BatchConnection, BatchServer
            )
        coalition.mocks.append(Mock(entry["index"], entry["address"], key, endpoint))
        await endpoint.listen(entry["address"])
    coalition.record_event(is_listening=True)
    coalition.spawn_task(repeat_action(coalition, partial(chain.update_records, coalition)))
    for mock in coalition.mocks:
        for send in BATCH_SENDERS if coalition.profile.has_batch_mocks else SENDERS:
            coalition.spawn_task(repeat_action(coalition, partial(send, coalition, mock)))
    await asyncio.to_thread(sys.stdin.read)


asyncio.run(run_mocks(json.loads(sys.argv[1])))
