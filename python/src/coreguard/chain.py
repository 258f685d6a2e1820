"""Submits the blocks of a rollup in a pipeline."""

from collections.abc import Generator, Sequence
from os import PathLike
from typing import Any, Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from . import _native
from ._calls import run_call
from .builder import Imports
from .client import DEFAULT_TIMEOUT_SECS, Client
from .values import Import, Program, Receipt


class PendingBlock:
    """Awaiting it returns the block's receipt, once the block and all its ancestors have one.

    It raises as `Client.submit_package` does if the chain has stopped at this block or an earlier
    one. It can be awaited again, and cancelling that does not cancel the block.
    """

    def __init__(self, pending: _native.PendingBlock) -> None:
        self._pending = pending

    @property
    def index(self) -> int:
        """The block's index in the chain."""
        return self._pending.index

    def __await__(self) -> Generator[Any, None, Receipt]:
        return run_call(self._pending.wait_for_receipt()).__await__()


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
        self._key, self._core = key, core
        encoded_parent = parent.encode() if parent else None
        self._options = (fallback_cores, max_in_flight, journal_path, first_index, encoded_parent)

    async def __aenter__(self) -> Self:
        await run_call(self._chain.start(self._key.private_bytes_raw(), self._core, self._options))
        return self

    async def __aexit__(self, *_: object) -> None:
        await run_call(self._chain.close())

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
        or the journal has other content at this index.
        """
        work = (data, program, [Import(*each) for each in imports])
        call = self._chain.submit_block(work, parent_imports, timeout_secs, report_check)
        return PendingBlock(await run_call(call))
