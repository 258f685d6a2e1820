"""Lets coroutines wait for the futures of the Rust client."""

import asyncio
import logging
import traceback
from collections.abc import Callable
from contextlib import suppress
from functools import cache, partial
from importlib.machinery import BuiltinImporter, ModuleSpec
from importlib.util import module_from_spec
from typing import Any, Generic, TypeVar

from . import _native
from ._native import Call
from ._worker import build_worker_command

T = TypeVar("T")


@cache
def start_runtime() -> None:
    """Starts the threads that all clients share."""
    _native.start_runtime(build_worker_command())
    _start_native_thread(_dispatch_messages)


def _start_native_thread(function: Callable[[], None]) -> None:
    """Runs `function` in a daemon thread of the operating system.

    gevent and eventlet make `threading` and `_thread` start greenlets, and one that blocks in Rust
    would stop all others. A new instance of the built-in module has the original functions.
    """
    spec = ModuleSpec("_thread", BuiltinImporter(), origin="built-in")
    module = module_from_spec(spec)
    BuiltinImporter.exec_module(module)
    module.start_new_thread(function, ())


def _dispatch_messages() -> None:
    while True:
        message = _native.receive_message()
        if isinstance(message, tuple):
            try:
                logging.getLogger("coreguard").log(message[0], "%s", message[1])
            except Exception:  # From a filter or handler. Without this thread, no call would end.
                traceback.print_exc()
            continue
        with suppress(RuntimeError):  # The event loop of a cancelled call may be closed.
            message()


async def run_call(call: Call[T], on_event: Callable[[Any], object] | None = None) -> T:
    """Returns the result of `call`. After a cancellation, its future no longer runs."""
    is_woken = asyncio.Event()
    wake = partial(asyncio.get_running_loop().call_soon_threadsafe, is_woken.set)
    try:
        while True:
            events, has_ended = call.poll_events(wake)
            if on_event:
                for event in events:
                    on_event(event)
            if has_ended:
                break
            await is_woken.wait()
            is_woken.clear()
    finally:
        call.stop_task()
    return call.take_result()


class CallSequence(Generic[T]):
    """The results of one call after another. Each call must be cancel-safe in Rust.

    A call can end just before its coroutine is cancelled. Its result is then the next one.
    """

    def __init__(self, start_call: Callable[[], Call[T]]) -> None:
        self._start_call = start_call
        self._call: Call[T] | None = None
        self._lock = asyncio.Lock()

    async def receive_next(self) -> T:
        async with self._lock:
            if self._call is None or not self._call.has_result:
                self._call = self._start_call()
            return await run_call(self._call)
