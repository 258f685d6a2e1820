"""A follower's resumable state, in the text format that the CLI and the RPC also use."""

from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import pairwise
from os import PathLike
from pathlib import Path
from typing import Self, TypeVar

from .codec import Reader, decode_exact, encode_int, encode_list, encode_option
from .crypto import compute_hash
from .errors import InvalidDataError
from .network import Network
from .package import compute_authorizer_hash
from .report import Position, Report

T = TypeVar("T", int, Position)

_VERSION = b"\1"


@dataclass(frozen=True)
class Cursor:
    """Which packages a follower selects, and which it has returned. Save it as `str(cursor)`."""

    network_id: bytes
    cores: frozenset[int]
    builder: bytes | None
    has_advanced: bool
    boundary: Position
    """Each earlier position is done, unless it is in `undecided`."""
    finished: frozenset[Position] = frozenset()
    """The positions from `boundary` on that are done."""
    undecided: frozenset[Position] = frozenset()
    """Reports of closed slots that a quorum has neither confirmed nor excluded."""

    @classmethod
    def create(
        cls,
        network: Network,
        cores: Iterable[int],
        *,
        from_slot: int = 0,
        builder: bytes | None = None,
    ) -> Self:
        """Selects the packages of `cores` from an anchor slot on, optionally of one public key."""
        cursor = cls(network.id, frozenset(cores), builder, False, Position(from_slot))
        cursor.check_network(network)
        return cursor

    @classmethod
    def parse(cls, text: str) -> "Cursor":
        """Decodes `str(cursor)`."""
        try:
            data = bytes.fromhex(text.strip().removeprefix("0x"))
        except ValueError:
            raise InvalidDataError("cursor is not hexadecimal text") from None
        if data[:1] != _VERSION or compute_hash(data[1:-32]) != data[-32:]:
            raise InvalidDataError("cursor is corrupt or truncated, or its version is not 1")

        def read_body(reader: Reader) -> Cursor:
            network_id, cores = reader.read_hash(), _read_set(reader, lambda _: reader.read_int(2))
            builder, has_advanced = reader.read_option(Reader.read_hash), bool(reader.read_tag(2))
            boundary = Position.read(reader)
            finished, undecided = _read_set(reader, Position.read), _read_set(reader, Position.read)
            return cls(network_id, cores, builder, has_advanced, boundary, finished, undecided)

        return decode_exact(data[1:-32], read_body)

    @classmethod
    def load(cls, path: str | PathLike[str]) -> "Cursor":
        """Reads the CLI's `--cursor` file, whose last valid line is the newest cursor."""
        for line in reversed(Path(path).read_text("utf-8-sig", "replace").splitlines()):
            with suppress(InvalidDataError):
                return cls.parse(line)
        raise InvalidDataError(f"{path} is not a cursor file")

    def __str__(self) -> str:
        body = self.network_id + encode_list(encode_int(core, 2) for core in sorted(self.cores))
        body += encode_option(self.builder) + bytes([self.has_advanced]) + self.boundary.encode()
        for positions in (self.finished, self.undecided):
            body += encode_list(map(Position.encode, sorted(positions)))
        return f"0x{(_VERSION + body + compute_hash(body)).hex()}"

    def check_network(self, network: Network) -> None:
        """Raises `ValueError` unless this cursor can follow `network`."""
        if self.network_id != network.id:
            raise ValueError(
                f"cursor is for network 0x{self.network_id.hex()}, expected 0x{network.id.hex()}"
            )
        if not self.cores:
            raise ValueError("cores is empty")
        for core in self.cores:
            network.parameters.check_core(core)
        if self.builder is not None and len(self.builder) != 32:
            raise ValueError(f"builder has {len(self.builder)} bytes, expected 32")
        if self.boundary.anchor_slot not in range(1 << 32):
            raise ValueError(f"from_slot is {self.boundary.anchor_slot}, expected a u32")

    def is_new(self, position: Position) -> bool:
        """Whether `position` is neither done nor undecided."""
        is_recorded = position in self.finished or position in self.undecided
        return position >= self.boundary and not is_recorded

    def is_done(self, position: Position) -> bool:
        return not self.is_new(position) and position not in self.undecided

    def is_selected(self, report: Report) -> bool:
        return report.core in self.cores and self.has_builder(report)

    def has_builder(self, report: Report) -> bool:
        key = self.builder
        return key is None or report.authorizer_hash == compute_authorizer_hash(report.core, key)

    def get_required_slot(self) -> int | None:
        """Returns the anchor slot whose expiry makes the cursor expire. A new cursor has none."""
        position = self.boundary if self.has_advanced else min(self.finished, default=None)
        return position.anchor_slot if position else None

    def skip_expired_reports(self, first_retained_slot: int) -> Self | None:
        """Returns the cursor without its expired undecided reports, unless it has expired too."""
        if (slot := self.get_required_slot()) is not None and slot < first_retained_slot:
            return None
        undecided = (each for each in self.undecided if each.anchor_slot >= first_retained_slot)
        return replace(self, undecided=frozenset(undecided))

    def mark_done(self, position: Position) -> Self:
        finished = self.finished | {position} if position >= self.boundary else self.finished
        return replace(self, finished=finished, undecided=self.undecided - {position})

    def mark_undecided(self, position: Position) -> Self:
        return replace(self, undecided=self.undecided | {position})

    def advance_boundary(self, slot: int) -> Self:
        if (boundary := Position(slot)) <= self.boundary:
            return self
        finished = frozenset(position for position in self.finished if position >= boundary)
        return replace(self, has_advanced=True, boundary=boundary, finished=finished)


def _read_set(reader: Reader, read_item: Callable[[Reader], T]) -> frozenset[T]:
    items = reader.read_list(read_item)
    if any(left >= right for left, right in pairwise(items)):
        raise InvalidDataError(f"cursor list before offset {reader.offset} is not ascending")
    return frozenset(items)
