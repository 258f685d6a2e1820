"""A UDP proxy with a faulty link, from the address of the first argument to that of the second.
Each line of standard input sets `Conditions`, as JSON. At its end, the counters are printed."""

import heapq
import itertools
import json
import random
import selectors
import socket
import sys
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass

from .mock.transport import parse_address

MAX_DATAGRAM_LEN = 65_535
BUFFER_LEN = 1 << 22
IDLE_TIMEOUT_SECS = 40
MAX_REPLAY_DELAY_SECS = 5
Address = tuple[str, int]


@dataclass(frozen=True)
class Conditions:
    """Each share is the probability for one datagram, in either direction."""

    loss_share: float = 0
    duplicate_share: float = 0
    replay_share: float = 0
    # A flipped bit or a truncation.
    corruption_share: float = 0
    reorder_share: float = 0
    max_reorder_secs: float = 0.03
    # Longer payloads are dropped without an ICMP error.
    max_payload_len: int = MAX_DATAGRAM_LEN
    # If true, each flow gets a new source port, as when a NAT restarts.
    is_rebinding: bool = False


class Proxy:
    def __init__(self, public_address: Address, target_address: Address, seed: str) -> None:
        self.target_address, self.rng = target_address, random.Random(seed)
        self.conditions, self.selector = Conditions(), selectors.DefaultSelector()
        self.listener = self.open_socket(public_address, None)
        # By source address: the socket towards the target, and the time of its last datagram.
        self.flows: dict[Address, tuple[socket.socket, float]] = {}
        self.delayed: list[tuple[float, int, socket.socket, bytes, Address]] = []
        self.sequence = itertools.count()
        self.counters: Counter[str] = Counter()

    def open_socket(self, address: Address, source: Address | None) -> socket.socket:
        udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_LEN)
        udp_socket.setblocking(False)
        udp_socket.bind(address)
        self.selector.register(udp_socket, selectors.EVENT_READ, source)
        return udp_socket

    def close_flows(self, max_idle_secs: float) -> None:
        for source, (udp_socket, last_time) in list(self.flows.items()):
            if time.monotonic() - last_time >= max_idle_secs:
                self.selector.unregister(udp_socket)
                udp_socket.close()
                del self.flows[source]

    def receive_datagrams(self, udp_socket: socket.socket, source: Address | None) -> None:
        with suppress(OSError):
            for _ in range(64):
                data, sender = udp_socket.recvfrom(MAX_DATAGRAM_LEN)
                if source:
                    self.forward_datagram(self.listener, data, source)
                    continue
                flow = self.flows.get(sender)
                upstream = (
                    flow[0] if flow else self.open_socket((self.target_address[0], 0), sender)
                )
                self.flows[sender] = upstream, time.monotonic()
                self.forward_datagram(upstream, data, self.target_address)

    def forward_datagram(self, udp_socket: socket.socket, data: bytes, address: Address) -> None:
        conditions, rng = self.conditions, self.rng
        carrier = "batch" if data[0] < 0x40 else "QUIC"

        def draw_fault(name: str, share: float) -> bool:
            if is_drawn := rng.random() < share:
                self.counters[f"{carrier} datagrams {name}"] += 1
            return is_drawn

        self.counters[f"{carrier} datagrams"] += 1
        if draw_fault("oversize", len(data) > conditions.max_payload_len):
            return
        if draw_fault("lost", conditions.loss_share):
            return
        if draw_fault("corrupted", conditions.corruption_share):
            offset = rng.randrange(1, len(data))
            flipped_byte = bytes([data[offset] ^ 1 << rng.randrange(8)])
            data = data[:offset] + rng.choice([b"", flipped_byte + data[offset + 1 :]])
        is_reordered = draw_fault("reordered", conditions.reorder_share)
        delays = [rng.uniform(0, conditions.max_reorder_secs) * is_reordered]
        if draw_fault("duplicated", conditions.duplicate_share):
            delays.append(0)
        if draw_fault("replayed", conditions.replay_share):
            delays.append(rng.uniform(0, MAX_REPLAY_DELAY_SECS))
        for delay in delays:
            entry = time.monotonic() + delay, next(self.sequence), udp_socket, data, address
            heapq.heappush(self.delayed, entry)

    def send_due_datagrams(self) -> None:
        while self.delayed and self.delayed[0][0] <= time.monotonic():
            _, _, udp_socket, data, address = heapq.heappop(self.delayed)
            with suppress(OSError):
                udp_socket.sendto(data, address)

    def run_until_end_of_input(self) -> None:
        with open(sys.stdin.fileno(), "rb", buffering=0) as commands:
            self.selector.register(commands, selectors.EVENT_READ)
            while True:
                timeout_secs = self.delayed[0][0] - time.monotonic() if self.delayed else None
                for key, _ in self.selector.select(timeout_secs):
                    if isinstance(key.fileobj, socket.socket):
                        self.receive_datagrams(key.fileobj, key.data)
                    elif line := commands.readline():
                        self.conditions = Conditions(**json.loads(line))
                        self.close_flows(0 if self.conditions.is_rebinding else IDLE_TIMEOUT_SECS)
                    else:
                        return
                self.send_due_datagrams()


if __name__ == "__main__":
    proxy = Proxy(parse_address(sys.argv[1]), parse_address(sys.argv[2]), sys.argv[3])
    proxy.run_until_end_of_input()
    print(json.dumps(proxy.counters))
