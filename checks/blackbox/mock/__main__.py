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
from . import chain, guarantor, lead, listings, shards, tickets
from .coalition import NOT_FOUND, Coalition, Mock, Request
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
UNSUPPORTED = 3


async def answer_stream(coalition: Coalition, number: int, stream: Stream) -> None:
    reason = NOT_FOUND
    try:
        [kind] = await stream.read_bytes(1)
        if kind in HANDLERS:
            await HANDLERS[kind](Request(coalition, coalition.mocks[number], kind, stream))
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
        endpoint = Endpoint(key, coalition.alpn, partial(accept_stream, coalition, number))
        coalition.mocks.append(Mock(entry["index"], entry["address"], key, endpoint))
        await endpoint.listen(entry["address"])
    coalition.record_event(is_listening=True)
    coalition.spawn_task(repeat_action(coalition, partial(chain.update_records, coalition)))
    for mock in coalition.mocks:
        for send in SENDERS:
            coalition.spawn_task(repeat_action(coalition, partial(send, coalition, mock)))
    await asyncio.to_thread(sys.stdin.read)


asyncio.run(run_mocks(json.loads(sys.argv[1])))
