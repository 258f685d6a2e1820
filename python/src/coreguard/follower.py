"""Follows cores: every certified package once, past and then live."""

from dataclasses import dataclass
from typing import Self

from . import _native
from ._calls import CallSequence
from ._native import Cursor, LedgerCursor
from .values import Guarantee


class Follower:
    """An endless asynchronous iterator over verified guarantees: past packages, then live ones.

    It retries while validators fail, and raises only `ExpiredCursorError` while its client is open.
    Cancelling `anext` loses nothing.
    """

    def __init__(self, client: _native.Client, cursor: Cursor) -> None:
        self._steps = CallSequence(_native.Follower(client, cursor).advance_cursor)
        self._cursor = cursor
        self._is_disputed = False
        self._is_order_uncertain = False

    @property
    def cursor(self) -> Cursor:
        """Resumes after the last package that was returned."""
        return self._cursor

    @property
    def is_disputed(self) -> bool:
        """Whether colluding guarantors had another report of the last package certified.

        Reports that are proven false are omitted. A package hash repeats only with this flag.
        """
        return self._is_disputed

    @property
    def is_order_uncertain(self) -> bool:
        """Whether the last package may precede one that it imports from."""
        return self._is_order_uncertain

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Guarantee:
        while True:
            step = await self._steps.receive_next()
            self._cursor, guarantee, self._is_disputed, self._is_order_uncertain = step
            if guarantee:
                return guarantee


@dataclass(frozen=True)
class FinalPackage:
    """A certified package, and its position in the final order."""

    guarantee: Guarantee
    height: int
    """The block that has certified it."""
    index: int
    """Its index among that block's certifications of all cores."""


class LedgerFollower:
    """An endless asynchronous iterator over the final order, which is the same for every follower.

    It retries while validators fail, and raises only `ExpiredCursorError` and `LedgerForkError`
    while its client is open. Cancelling `anext` loses nothing.
    """

    def __init__(self, client: _native.Client, cursor: LedgerCursor) -> None:
        self._steps = CallSequence(_native.LedgerFollower(client, cursor).advance_cursor)
        self._cursor = cursor
        self._is_disputed = False

    @property
    def is_disputed(self) -> bool:
        """Whether the last package has the core, anchor slot and package hash of an earlier one.

        Colluding guarantors had both reports certified, so at least one is false.
        """
        return self._is_disputed

    @property
    def cursor(self) -> LedgerCursor:
        """Resumes after the last package that was returned."""
        return self._cursor

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> FinalPackage:
        while True:
            self._cursor, package, self._is_disputed = await self._steps.receive_next()
            if package:
                return FinalPackage(*package)
