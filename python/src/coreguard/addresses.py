"""Dials validators at the addresses that they announce (CE 224), or else at the schedule's."""

import asyncio
import math
import random
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Self, TypeVar

from .codec import Reader, decode_exact, encode_blob, encode_int, encode_list, encode_option
from .crypto import compute_hash, is_valid_signature
from .errors import CoreguardError, InvalidDataError, UnavailableError
from .hedging import cancel_tasks, run_hedged
from .network import Network, Validator
from .resolver import Resolver, parse_ip, split_host_port
from .transport import Connection, parse_alternative_name

S = TypeVar("S")

_MAX_REPLY_SIZE = 2 << 20
_REFRESH_INTERVAL_SECS = 2.0
_REFRESH_TIMEOUT_SECS = 1.5
# A validator may be down, or withhold announcements. Each refresh asks another sample.
_SAMPLE_SIZE, _EXPECTED_REPLY_COUNT = 9, 3


@dataclass(frozen=True)
class Announcement:
    """A validator's signed `host:port`. Without an `address`, the schedule's applies again."""

    key: bytes
    sequence: int
    address: bytes | None
    signature: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        key, sequence = reader.read_hash(), reader.read_int(8)
        return cls(key, sequence, reader.read_option(Reader.read_blob), reader.read_bytes(64))

    def verify(self, network_id: bytes) -> None:
        address = encode_option(None if self.address is None else encode_blob(self.address))
        message = b"coreguard_address" + network_id + encode_int(self.sequence, 8) + address
        if not is_valid_signature(self.key, message, self.signature):
            raise InvalidDataError(f"announcement of key 0x{self.key.hex()} has a bad signature")


class Dialer:
    """Connects to validators, and fetches announcements only after a slow or failed dial."""

    def __init__(
        self, get_network: Callable[[], Network], bootstrap_peers: Sequence[Validator] = ()
    ) -> None:
        self._get_network = get_network
        self._bootstrap_peers = {peer.ed25519: peer for peer in bootstrap_peers}
        self._resolver = Resolver()
        self._announcements: dict[bytes, Announcement] = {}
        self._refresh_task: asyncio.Task[None] | None = None
        self._refresh_time = -math.inf

    def close(self) -> None:
        self._resolver.close()
        if self._refresh_task:
            self._refresh_task.cancel()

    async def dial(self, validator: Validator) -> Connection:
        known_address = self.get_address(validator)

        async def dial_address(address_kind: str) -> Connection:
            if address_kind == "bootstrap address":
                return await self._dial_bootstrap_peer(self._bootstrap_peers[validator.ed25519])
            if address_kind == "newer address":
                await self._refresh_announcements()
                if self.get_address(validator) == known_address:
                    raise UnavailableError("none is announced")
            return await self._dial_known_address(validator)

        address_kinds = ["known address", "newer address"]
        if validator.ed25519 in self._bootstrap_peers:
            address_kinds.append("bootstrap address")
        return await _dial_first(address_kinds, dial_address)

    def get_address(self, validator: Validator) -> bytes | None:
        """Returns the announced address of `validator`."""
        announcement = self._announcements.get(validator.ed25519)
        return announcement.address if announcement else None

    def insert_announcements(self, announcements: Sequence[Announcement]) -> None:
        """Keeps the highest sequence of each key in the schedule. Stops at a bad signature."""
        network = self._get_network()
        keys = {each.ed25519 for record in network.records for each in record.roster.validators}
        for announcement in announcements:
            known = self._announcements.get(announcement.key)
            if announcement.key in keys and (not known or known.sequence < announcement.sequence):
                announcement.verify(network.id)
                self._announcements[announcement.key] = announcement

    async def _dial_known_address(self, validator: Validator) -> Connection:
        network_id, address = self._get_network().id, self.get_address(validator)
        if address is None:
            return await Connection.dial(network_id, validator)
        cached = self._resolver.get_cached(address)

        async def dial_result(result_kind: str) -> Connection:
            addresses = cached
            if result_kind == "new lookup":
                addresses = await self._resolver.resolve_address(address)
                if addresses == cached:
                    raise UnavailableError("the name has the same addresses")
            targets = [replace(validator, address=ip, port=port) for ip, port in addresses]
            return await _dial_first(targets, lambda target: Connection.dial(network_id, target))

        result_kinds = ["previous lookup", "new lookup"] if cached else ["new lookup"]
        return await _dial_first(result_kinds, dial_result)

    async def _dial_bootstrap_peer(self, peer: Validator) -> Connection:
        return await Connection.dial(self._get_network().id, peer)

    async def _refresh_announcements(self) -> None:
        if not self._refresh_task or time.monotonic() > self._refresh_time + _REFRESH_INTERVAL_SECS:
            self._refresh_time = time.monotonic()
            self._refresh_task = asyncio.create_task(self._fetch_from_sample())
        # Concurrent dials share the task, and `wait` does not cancel it with one of them.
        await asyncio.wait([self._refresh_task])

    async def _fetch_from_sample(self) -> None:
        validators = self._get_network().records[-1].roster.validators
        sample = random.sample(validators, min(_SAMPLE_SIZE, len(validators)))
        # Replaced validators may still answer without announcements, so these are always awaited.
        bootstrap_tasks = [
            asyncio.create_task(self._fetch_announcements(peer, self._dial_bootstrap_peer))
            for peer in self._bootstrap_peers.values()
        ]
        tasks = bootstrap_tasks + [
            asyncio.create_task(self._fetch_announcements(each, self._dial_known_address))
            for each in sample
        ]
        reply_count = 0
        try:
            for task in asyncio.as_completed(tasks, timeout=_REFRESH_TIMEOUT_SECS):
                with suppress(CoreguardError, TimeoutError):
                    await task
                    reply_count += 1
                if reply_count >= _EXPECTED_REPLY_COUNT and all(t.done() for t in bootstrap_tasks):
                    break
        finally:
            await cancel_tasks(tasks)

    async def _fetch_announcements(
        self, validator: Validator, dial_validator: Callable[[Validator], Awaitable[Connection]]
    ) -> None:
        connection = await dial_validator(validator)
        try:
            known = sorted(self._announcements.items())
            digest = compute_hash(encode_list(k + encode_int(v.sequence, 8) for k, v in known))
            request = encode_option(None) + encode_option(digest)
            [reply] = await connection.send_request(224, [request], 1, _MAX_REPLY_SIZE)
        finally:
            connection.disconnect()
        self.insert_announcements(decode_exact(reply, lambda r: r.read_list(Announcement.read)))


async def _dial_first(
    targets: Sequence[S], dial_target: Callable[[S], Awaitable[Connection]]
) -> Connection:
    """Returns the first connection, or raises the error of `targets[0]`.

    Each failure or delay starts the next of `targets`.
    """
    connections: list[Connection] = []
    errors: dict[S, CoreguardError] = {}

    async def record_outcome(target: S) -> Connection:
        try:
            connections.append(await dial_target(target))
        except CoreguardError as error:
            errors[target] = error
            raise
        return connections[-1]

    try:
        await run_hedged(targets, record_outcome)
        return connections.pop(0)
    except UnavailableError:
        raise errors[targets[0]] from None
    finally:
        for each in connections:
            each.disconnect()


def parse_bootstrap_peer(text: str) -> Validator:
    """Parses a line of `coreguard network peers`, which has no Bandersnatch key."""
    peer_id, _, address = text.partition("@")
    try:
        host, port = split_host_port(address)
        return Validator(parse_alternative_name(peer_id), bytes(32), parse_ip(host), port)
    except ValueError as error:
        raise ValueError(
            f"bootstrap peer {text!r} is not ID@IP:PORT, as `coreguard network peers` prints it"
        ) from error
