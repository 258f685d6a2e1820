"""UDP proxies in front of all validators, which delay the datagrams of some of them."""

import asyncio
import socket

from .liar import PORT_OFFSET, run_event_loop


class DelayProxies:
    """`delay_secs` has the one-way delay of each slow validator's link, by its public port."""

    def __init__(self, settings=""):
        self.settings, self.delay_secs = settings, {}

    def prepare_nodes(self, nodes):
        with run_event_loop() as run_coroutine:
            for node in nodes:
                node.write_config(self.settings)
                path = node.directory / "config.toml"
                address = f"127.0.0.1:{node.port + PORT_OFFSET}"
                path.write_text(path.read_text().replace(node.address, address, 1))
                run_coroutine(self.start_proxy(node.port))

    async def start_proxy(self, port):
        loop, upstream_sockets = asyncio.get_running_loop(), {}

        def open_socket(local_port, get_route):
            receiver = socket.socket(type=socket.SOCK_DGRAM)
            receiver.bind(("127.0.0.1", local_port))

            def forward_datagram():
                data, source = receiver.recvfrom(65536)
                sender, destination, peer = get_route(source)
                ports = port, peer[1] - PORT_OFFSET
                delay_secs = max(self.delay_secs.get(each, 0) for each in ports)
                loop.call_later(delay_secs, sender.sendto, data, destination)

            loop.add_reader(receiver, forward_datagram)
            return receiver

        def get_upstream_route(peer):
            if peer not in upstream_sockets:
                upstream_sockets[peer] = open_socket(0, lambda _: (public_socket, peer, peer))
            return upstream_sockets[peer], ("127.0.0.1", port + PORT_OFFSET), peer

        public_socket = open_socket(port, get_upstream_route)
