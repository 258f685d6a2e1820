"""One lying validator: a mock with the key and the address of a stopped validator."""

import asyncio
import signal
import socket
import threading
from collections import Counter
from contextlib import contextmanager
from functools import partial

from blackbox.wire import encode_int, encode_list

from .mocks import MockGuarantors

# A real validator answers these stream kinds for the mock, unless a test replaces them.
FORWARDED_KINDS = (205, 208, 209, 210, 211, 226, 230, 232, 233, 234)
LISTING_PAGE_LENGTH = 4096
ONE_WAY_DELAY_SECS = 0.075
PORT_OFFSET = 100


class Liar(MockGuarantors):
    """Each of `handlers` takes the mock, the stream and the request, and returns the reply."""

    def __init__(self, cluster, node, handlers):
        super().__init__(cluster, [node])
        self.request_counts = Counter()
        self.source_address = self.real_nodes[0].address
        self.handlers = {
            kind: partial(self.answer_request, kind, handlers.get(kind))
            for kind in {*FORWARDED_KINDS, *handlers}
        }

    async def answer_request(self, kind, handler, stream):
        messages = await stream.read_messages()
        self.request_counts[kind] += 1
        if handler:
            stream.write_messages(await handler(self, stream, b"".join(messages)))
        else:
            stream.write_messages(await self.forward_request(kind, *messages))

    async def forward_request(self, kind, *messages):
        return await self.client.send_request(self.source_address, kind, messages, 4)

    async def start(self):
        from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

        from blackbox.mock.transport import Endpoint, Stream

        alpn = f"jamnp-s/1/{self.network.id[:4].hex()}/builder"
        self.client = Endpoint(Ed25519PrivateKey.generate(), alpn, Stream.close)
        await self.__aenter__()


@contextmanager
def run_event_loop():
    """Yields a function that runs a coroutine on an event loop in another thread."""
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    yield lambda coroutine: asyncio.run_coroutine_threadsafe(coroutine, loop).result()


@contextmanager
def run_liar(cluster, node, handlers):
    node.stop(signal.SIGTERM)
    liar = Liar(cluster, node, handlers)
    with run_event_loop() as run_coroutine:
        run_coroutine(liar.start())
        try:
            yield liar
        finally:
            run_coroutine(liar.__aexit__())


def build_invented_page(request, anchor_slot, length=LISTING_PAGE_LENGTH):
    """Returns a CE 208 reply with `length` positions of `anchor_slot` that continue `request`."""
    has_previous = len(request) > 36
    start = int.from_bytes(request[-32:]) + 1 if has_previous else 1
    prefix = request[-36:-32] if has_previous else encode_int(anchor_slot, 4)
    return b"\1" + encode_list(prefix + (start + i).to_bytes(32) for i in range(length))


async def start_delay_proxy(port):
    """Forwards the datagrams of `port` to `port + PORT_OFFSET` and back, each with a delay."""
    loop, upstream_sockets = asyncio.get_running_loop(), {}

    def open_socket(local_port, get_route):
        receiver = socket.socket(type=socket.SOCK_DGRAM)
        receiver.bind(("127.0.0.1", local_port))

        def forward_datagram():
            data, source = receiver.recvfrom(65536)
            sender, destination = get_route(source)
            loop.call_later(ONE_WAY_DELAY_SECS, sender.sendto, data, destination)

        loop.add_reader(receiver, forward_datagram)
        return receiver

    def get_upstream_route(source):
        if source not in upstream_sockets:
            upstream_sockets[source] = open_socket(0, lambda _: (public_socket, source))
        return upstream_sockets[source], ("127.0.0.1", port + PORT_OFFSET)

    public_socket = open_socket(port, get_upstream_route)


def add_delays(nodes):
    """Makes all of `nodes` but the last one distant."""
    with run_event_loop() as run_coroutine:
        for node in nodes[:-1]:
            path = node.directory / "config.toml"
            address = f"127.0.0.1:{node.port + PORT_OFFSET}"
            path.write_text(path.read_text().replace(node.address, address, 1))
            run_coroutine(start_delay_proxy(node.port))
