"""Tries several sources in order, without waiting for a slow one."""

import asyncio
from collections.abc import Callable, Collection, Coroutine, Sequence
from itertools import islice
from typing import Any, TypeVar

from .errors import CoreguardError, UnavailableError

S = TypeVar("S")
T = TypeVar("T")

_HEDGE_DELAY_SECS = 0.5


async def run_hedged(
    sources: Sequence[S], fetch_result: Callable[[S], Coroutine[Any, Any, T]], result_count: int = 1
) -> list[T]:
    """Returns `result_count` results. Each failure or delay starts the next of `sources`."""
    candidates = iter(sources)
    tasks: dict[asyncio.Task[T], S] = {}
    errors: list[str] = []
    results: list[T] = []
    start_count = result_count
    try:
        while len(results) < result_count:
            for source in islice(candidates, start_count):
                tasks[asyncio.create_task(fetch_result(source))] = source
            if not tasks:
                raise UnavailableError(
                    f"{len(results)} of {len(sources)} requests succeeded, expected "
                    f"{result_count}: {'; '.join(errors[-3:])}"
                )
            done, _ = await asyncio.wait(
                tasks, timeout=_HEDGE_DELAY_SECS, return_when=asyncio.FIRST_COMPLETED
            )
            start_count = 0 if done else 1
            for task in done:
                source = tasks.pop(task)
                try:
                    results.append(task.result())
                except CoreguardError as error:
                    errors.append(f"{source}: {error}")
                    start_count += 1
        return results[:result_count]
    finally:
        await cancel_tasks(tasks)


async def cancel_tasks(tasks: Collection[asyncio.Task[T]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
