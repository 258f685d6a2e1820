"""Queues a client's reads, so that their requests' timeouts do not measure local queueing."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from time import monotonic
from typing import TypeVar

from .errors import BusyError, UnavailableError
from .progress import observe_progress
from .transport import SILENCE_TIMEOUT_SECS

T = TypeVar("T")

# Reads share one thread, one downlink, and the 64 streams that a validator grants.
_PERMIT_COUNT = 8
_BYTES_PER_PERMIT = 256 << 10
# Other transfers at a lower rate cannot explain a timeout.
_MIN_COMPETING_BYTES_PER_SEC = 4_000


class ReadLimiter:
    """Grants permits in the order of the requests. A holder must not request further ones."""

    def __init__(self) -> None:
        self._semaphore = asyncio.Semaphore(_PERMIT_COUNT)
        self._lock = asyncio.Lock()
        self._received_size = 0

    @asynccontextmanager
    async def acquire_permits(self, count: int = 1) -> AsyncIterator[None]:
        async with AsyncExitStack() as permits:
            # Two reads with a part of their permits each would deadlock.
            async with self._lock:
                for _ in range(min(count, _PERMIT_COUNT)):
                    await permits.enter_async_context(self._semaphore)
            yield

    async def run_transfer(self, size: int, read: Callable[[], Awaitable[T]]) -> T:
        """Runs a `read` of `size` bytes, and repeats it alone if others may have starved it."""
        own_size = 0

        def add_size(received_size: int) -> None:
            nonlocal own_size
            own_size += received_size
            self._received_size += received_size

        async with self.acquire_permits(1 + size // _BYTES_PER_PERMIT):
            start_time, start_size = monotonic(), self._received_size
            try:
                with observe_progress(add_size):
                    return await read()
            except BusyError:
                raise
            except UnavailableError:
                secs, other_size = (
                    monotonic() - start_time,
                    self._received_size - start_size - own_size,
                )
                if secs < SILENCE_TIMEOUT_SECS or other_size < secs * _MIN_COMPETING_BYTES_PER_SEC:
                    raise
        async with self.acquire_permits(_PERMIT_COUNT):
            return await read()
