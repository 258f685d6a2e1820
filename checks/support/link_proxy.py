"""A UDP proxy in front of all validators, with bottlenecks of limited rate and queue length."""

import heapq
import itertools
import multiprocessing
import selectors
import socket
import time
from collections import defaultdict
from contextlib import contextmanager, suppress

from . import BASE_PORT

LISTEN_OFFSET = 50


@contextmanager
def start_behind_link_proxy(cluster, settings, select_link):
    """Starts `cluster`, and forwards each published port to its validator in a child process.

    `select_link(source, destination)` gets validator indices, or None for a client. It returns the
    name, bytes per second and queue length in seconds of the datagram's bottleneck, or None.
    """
    cluster.create_network(slot_ms=6000)
    for node in cluster.nodes:
        node.write_config(settings, f"127.0.0.1:{node.port + LISTEN_OFFSET}")
    arguments = len(cluster.nodes), select_link
    process = multiprocessing.get_context("fork").Process(target=forward_datagrams, args=arguments)
    process.start()
    try:
        cluster.start_nodes(cluster.nodes)
        yield
    finally:
        process.kill()
        process.join()


def forward_datagrams(validator_count, select_link):
    selector, flows, queue, sequence = selectors.DefaultSelector(), {}, [], itertools.count()
    busy_until = defaultdict(float)

    def open_socket(port, data):
        udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        udp_socket.bind(("127.0.0.1", port))
        selector.register(udp_socket, selectors.EVENT_READ, data)
        return udp_socket

    listeners = [open_socket(BASE_PORT + index, (index, None)) for index in range(validator_count)]
    deadline = time.monotonic() + 600
    while (now := time.monotonic()) < deadline:
        while queue and queue[0][0] <= now:
            _, _, output, data, address = heapq.heappop(queue)
            output.sendto(data, address)
        for key, _ in selector.select(queue[0][0] - now if queue else 1):
            index, dialer = key.data
            with suppress(BlockingIOError):
                for _ in range(64):
                    data, sender = key.fileobj.recvfrom(65_535)
                    dialer_index = (dialer or sender)[1] - BASE_PORT - LISTEN_OFFSET
                    if not 0 <= dialer_index < validator_count:
                        dialer_index = None
                    if dialer:
                        output, address = listeners[index], dialer
                        link = select_link(index, dialer_index)
                    else:
                        if (index, sender) not in flows:
                            flows[index, sender] = open_socket(0, (index, sender))
                        output = flows[index, sender]
                        address = "127.0.0.1", BASE_PORT + LISTEN_OFFSET + index
                        link = select_link(dialer_index, index)
                    if not link:
                        output.sendto(data, address)
                        continue
                    (name, rate, queue_secs), now = link, time.monotonic()
                    if busy_until[name] - now <= queue_secs:
                        busy_until[name] = max(busy_until[name], now) + (len(data) + 28) / rate
                        entry = busy_until[name], next(sequence), output, data, address
                        heapq.heappush(queue, entry)
