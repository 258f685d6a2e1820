"""Submits the blocks of a rollup in a pipeline."""

import asyncio
from collections.abc import Callable, Generator, Sequence
from os import PathLike
from typing import Any, Self, TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from . import _native
from ._calls import run_call
from .builder import Imports
from .client import DEFAULT_TIMEOUT_SECS, Client
from .errors import ChainStoppedError, CoreguardError, OutcomeUnknownError
from .values import Import, Program, Receipt

T = TypeVar("T")


async def _run_block_call(call: "_native.Call[T]", get_block_index: Callable[[], int]) -> T:
    """Runs a call for one block. Its exception describes that block, and never an earlier one."""
    try:
        return await run_call(call)
    except ChainStoppedError as stop:
        failed_index, error = stop.args
    except CoreguardError as own_error:
        own_error.block_index = get_block_index()
        raise
    error.block_index = failed_index
    if (block_index := get_block_index()) != failed_index:
        error = OutcomeUnknownError(
            f"the outcome of block {block_index} is unknown: {error}", error
        )
        error.block_index = block_index
    raise error


class PendingBlock:
    """Awaiting it returns the block's receipt, once the block and all its ancestors have one.

    If the chain has stopped at this block, it raises `ProgramFailedError`, or as
    `Client.submit_package` does. If it has stopped at an earlier one, this block may be certified,
    so it raises `OutcomeUnknownError`, whose `cause` is that block's exception. It can be awaited
    again, and cancelling that does not cancel the block.
    """

    def __init__(self, pending: _native.PendingBlock) -> None:
        self._pending = pending

    @property
    def index(self) -> int:
        """The block's index in the chain."""
        return self._pending.index

    def __await__(self) -> Generator[Any, None, Receipt]:
        return _run_block_call(self._pending.wait_for_receipt(), lambda: self.index).__await__()


class ChainSubmitter:
    """Sends each block without waiting for its parent. Use it as `async with ChainSubmitter(...)`.

    The chain moves to one of `fallback_cores` while the group of `core` is down or refuses. More
    than one package of a block may be certified, so identify a block by its content. To resume
    after a crash, pass the same `journal_path`, the index of the first block whose receipt was not
    saved as `first_index`, and the receipt before it as `parent`. Leaving the `async with` block
    stops the submitter, so await the pending blocks first.
    """

    def __init__(
        self,
        client: Client,
        key: Ed25519PrivateKey,
        core: int,
        *,
        fallback_cores: Sequence[int] = (),
        max_in_flight: int = 16,
        journal_path: str | PathLike[str] | None = None,
        first_index: int = 0,
        parent: Receipt | None = None,
    ) -> None:
        self._chain = _native.ChainSubmitter(client._client)
        self._key, self._core, self._first_index = key, core, first_index
        encoded_parent = parent.encode() if parent else None
        self._options = (fallback_cores, max_in_flight, journal_path, first_index, encoded_parent)

    async def __aenter__(self) -> Self:
        call = self._chain.start(self._key.private_bytes_raw(), self._core, self._options)
        try:
            await _run_block_call(call, lambda: self._first_index)
        except asyncio.CancelledError:
            # The call may have ended before the cancellation, with the journal locked.
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        await asyncio.shield(run_call(self._chain.close()))

    @property
    def next_index(self) -> int:
        """The index of the next block. It shows whether a cancelled `submit_block` took effect."""
        return self._chain.next_index

    async def submit_block(
        self,
        data: bytes,
        *,
        program: Program | None = None,
        parent_imports: Sequence[int] = (),
        imports: Imports = (),
        timeout_secs: float = DEFAULT_TIMEOUT_SECS,
        report_check: bool = True,
    ) -> PendingBlock:
        """Sends the next block. It waits only while `max_in_flight` blocks are unconfirmed.

        The block imports the segments `parent_imports` of the previous block, and then `imports`.
        The other arguments are those of `build_package` and `Client.submit_package`. Raises
        `ValueError`, and submits nothing, if the block exceeds a limit, the parent lacks a segment,
        or the journal has other content at this index. Once the chain has stopped, it raises as a
        `PendingBlock` with this index would.
        """
        work = (data, program, [Import(*each) for each in imports])
        call = self._chain.submit_block(work, parent_imports, timeout_secs, report_check)
        return PendingBlock(await _run_block_call(call, lambda: self.next_index))
