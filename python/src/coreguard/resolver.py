"""Turns an announced `host:port` into IP addresses."""

import asyncio
import socket
from contextlib import suppress
from dataclasses import dataclass
from ipaddress import IPv6Address, ip_address

from .errors import UnavailableError
from .transport import SILENCE_TIMEOUT_SECS

SocketAddress = tuple[IPv6Address, int]

_MAX_RESOLVED_ADDRESSES = 4
# A lookup takes 5 s more for each silent name server.
_FIRST_LOOKUP_TIMEOUT_SECS = 20.0


@dataclass
class _Lookup:
    task: asyncio.Task[None] | None = None
    addresses: tuple[SocketAddress, ...] = ()
    error: Exception | None = None


class Resolver:
    """Runs one lookup per name at a time, and keeps its result even if no caller still waits."""

    def __init__(self) -> None:
        self._lookups: dict[bytes, _Lookup] = {}

    def close(self) -> None:
        for lookup in self._lookups.values():
            if lookup.task:
                lookup.task.cancel()

    def get_cached(self, address: bytes) -> tuple[SocketAddress, ...]:
        """Returns the result of the last successful lookup of `address`, if there was one."""
        return self._lookups.get(address, _Lookup()).addresses

    async def resolve_address(self, address: bytes) -> tuple[SocketAddress, ...]:
        """Looks up `address`. If that fails or is slow, it returns the previous result."""
        lookup = self._lookups.setdefault(address, _Lookup())
        if not lookup.task or lookup.task.done():
            lookup.task = asyncio.create_task(_run_lookup(address, lookup))
        # A name that never resolves must not delay every dial for the long timeout.
        is_first = not lookup.addresses and not lookup.error
        timeout_secs = _FIRST_LOOKUP_TIMEOUT_SECS if is_first else SILENCE_TIMEOUT_SECS
        await asyncio.wait([lookup.task], timeout=timeout_secs)
        if not lookup.addresses:
            lookup.error = lookup.error or TimeoutError(f"no answer within {timeout_secs} s")
            raise UnavailableError(f"cannot resolve address {address!r}: {lookup.error!r}")
        return lookup.addresses


def split_host_port(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    if not 0 < int(port) < 1 << 16:
        raise ValueError(f"port {port} is outside 1 to 65535")
    return host.strip("[]"), int(port)


def parse_ip(text: str) -> IPv6Address:
    """Maps an IPv4 address to IPv6, as the schedule does."""
    ip = ip_address(text)
    return ip if isinstance(ip, IPv6Address) else IPv6Address(f"::ffff:{ip}")


async def _run_lookup(address: bytes, lookup: _Lookup) -> None:
    try:
        host, port = split_host_port(address.decode("ascii"))
        lookup.addresses = tuple((ip, port) for ip in await _resolve_host(host))
    # `RuntimeError` means that the executor cannot start a thread.
    except (OSError, RuntimeError, ValueError) as error:
        lookup.error = error


async def _resolve_host(host: str) -> list[IPv6Address]:
    # Slow lookups may occupy all threads of the executor, and a literal needs none.
    with suppress(ValueError):
        return [parse_ip(host)]
    entries = await asyncio.get_running_loop().getaddrinfo(host, None, type=socket.SOCK_DGRAM)
    return [parse_ip(str(entry[4][0])) for entry in entries[:_MAX_RESOLVED_ADDRESSES]]
