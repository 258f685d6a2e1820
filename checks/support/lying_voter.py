"""A mock with a stopped validator's key, which takes part in the ledger's rounds."""

import asyncio
import signal
import time
from contextlib import contextmanager, suppress

from blackbox.mock.transport import StreamError
from blackbox.wire import encode_int, encode_list
from support.liar import run_event_loop
from support.mocks import MockGuarantors

LEDGER_KIND = 226
DELIVER, GET_HEAD = b"\0", b"\1"


def encode_position(position, height_offset):
    """Adds `height_offset` to the encoded `position` of a head."""
    return position[:4] + encode_int(int.from_bytes(position[4:], "little") + height_offset, 8)


def encode_contribution(position, entries):
    """Returns a contribution to round 0: `entries`, an empty statement and a false signature."""
    statement = bytes(7) + b"\1" + bytes(128)
    contribution = encode_int(0, 4) + statement + b"\0" + encode_list(entries) + b"\0"
    return DELIVER + position + b"\1" + contribution


class LyingVoter(MockGuarantors):
    """A mock with the key of a stopped validator. It refuses every request without a handler."""

    async def broadcast_request(self, request):
        async def send_request(node):
            with suppress(StreamError, TimeoutError):
                await self.endpoints[0].send_request(node.address, LEDGER_KIND, [request], 3)

        await asyncio.gather(*map(send_request, self.real_nodes))

    async def fetch_positions(self):
        """Returns the encoded position of validator 2's head, or nothing if it does not answer."""
        with suppress(StreamError):
            address = self.real_nodes[2].address
            return await self.endpoints[0].send_request(address, LEDGER_KIND, [GET_HEAD])
        return []

    async def follow_heads(self, handle_head):
        """Calls `handle_head` with the encoded position of each new head."""
        last_position, deadline = None, time.monotonic() + 600
        while time.monotonic() < deadline:
            await asyncio.sleep(0.05)
            for position in await self.fetch_positions():
                if position != last_position:
                    last_position = position
                    await handle_head(self, position)


@contextmanager
def run_lying_voter(cluster, node, handle_head, handlers=()):
    node.stop(signal.SIGTERM)
    liar = LyingVoter(cluster, [node])
    liar.handlers.update(handlers)

    async def start_liar():
        await liar.__aenter__()
        liar.tasks.append(asyncio.create_task(liar.follow_heads(handle_head)))

    with run_event_loop() as run_coroutine:
        run_coroutine(start_liar())
        yield liar
