"""Lets a caller see the replies to its requests arrive."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar

ProgressCallback = Callable[[int], None]

_callbacks: ContextVar[tuple[ProgressCallback, ...]] = ContextVar("callbacks", default=())


@contextmanager
def observe_progress(callback: ProgressCallback) -> Iterator[None]:
    """Passes `callback` the size of all data that arrives on the streams that the block opens."""
    token = _callbacks.set((*_callbacks.get(), callback))
    try:
        yield
    finally:
        _callbacks.reset(token)


def get_progress_callbacks() -> tuple[ProgressCallback, ...]:
    return _callbacks.get()
