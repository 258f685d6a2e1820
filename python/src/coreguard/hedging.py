"""Tries several sources in order, without waiting for a slow one."""

import asyncio
from collections import deque
from collections.abc import Callable, Collection, Coroutine, Sequence
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from .errors import CoreguardError, UnavailableError
from .progress import observe_progress

S = TypeVar("S")
T = TypeVar("T")

_SAMPLE_INTERVAL_SECS = 0.5
_MAX_SLOWDOWN = 8


@dataclass
class _Transfer(Generic[S]):
    source: S
    received_size: int = 0
    recent_size: int = 0
    """The part of `received_size` since the last sample."""

    def add_size(self, size: int) -> None:
        self.received_size += size
        self.recent_size += size


async def run_hedged(
    sources: Sequence[S], fetch_result: Callable[[S], Coroutine[Any, Any, T]], result_count: int = 1
) -> list[T]:
    """Returns `result_count` results. Each failure or stall starts the next of `sources`.

    A slow source looks like a slow link, on which a hedge only duplicates bytes. So while enough
    sources deliver, a further one is tried at growing intervals, and only until the next sample.
    """
    loop, candidates = asyncio.get_running_loop(), deque(sources)
    transfers: dict[asyncio.Task[T], _Transfer[S]] = {}
    errors: list[str] = []
    results: list[T] = []
    start_count, start_time = result_count, loop.time()
    sample_time = probe_time = start_time + _SAMPLE_INTERVAL_SECS
    try:
        while len(results) < result_count:
            start_count = max(start_count, result_count - len(results) - len(transfers))
            for _ in range(min(start_count, len(candidates))):
                transfer = _Transfer(candidates.popleft())
                with observe_progress(transfer.add_size):
                    transfers[asyncio.create_task(fetch_result(transfer.source))] = transfer
            if not transfers:
                raise UnavailableError(
                    f"{len(results)} of {len(sources)} requests succeeded, expected "
                    f"{result_count}: {'; '.join(errors[-3:])}"
                )
            done, _ = await asyncio.wait(
                transfers, timeout=sample_time - loop.time(), return_when=asyncio.FIRST_COMPLETED
            )
            start_count = 0
            for task in done:
                source = transfers.pop(task).source
                try:
                    results.append(task.result())
                except asyncio.CancelledError:
                    candidates.append(source)
                except CoreguardError as error:
                    errors.append(f"{source}: {error}")
                    start_count += 1
            if not done:
                now, deficit = loop.time(), result_count - len(results)
                active_tasks, sample_time = _sample_tasks(transfers), now + _SAMPLE_INTERVAL_SECS
                for task in active_tasks[deficit:]:
                    task.cancel()
                if len(active_tasks) < deficit:
                    start_count = 1
                elif now >= probe_time:
                    start_count, probe_time = 1, now + _MAX_SLOWDOWN * (now - start_time)
        return results[:result_count]
    finally:
        await cancel_tasks(transfers)


def _sample_tasks(transfers: dict[asyncio.Task[T], _Transfer[S]]) -> list[asyncio.Task[T]]:
    """Returns the tasks that have advanced since the last sample, likeliest to finish first."""
    min_size = max(each.recent_size for each in transfers.values()) / _MAX_SLOWDOWN
    sort_keys = {
        task: (transfer.recent_size < min_size, -transfer.received_size)
        for task, transfer in transfers.items()
        if transfer.recent_size
    }
    for transfer in transfers.values():
        transfer.recent_size = 0
    return sorted(sort_keys, key=sort_keys.__getitem__)


async def cancel_tasks(tasks: Collection[asyncio.Task[T]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
