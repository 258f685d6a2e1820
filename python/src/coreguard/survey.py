"""A survey (CE 225): which validators hold shards of which reports of one key."""

from collections import defaultdict
from collections.abc import Collection, Iterable

from .codec import decode_exact
from .errors import InvalidDataError
from .lookup import KeyKind, request_lookups
from .network import Validator
from .peers import Holder, Peers
from .report import Position
from .transport import Connection

_PAGE_LENGTH = 256
_MAX_PAGE_SIZE = 2 + _PAGE_LENGTH * 36


class Survey:
    """The pages received so far.

    Each validator has its own cursor, so a false page cannot hide another validator's entries.
    """

    def __init__(
        self,
        peers: Peers,
        holders: Iterable[Holder],
        key: bytes,
        kind: KeyKind = KeyKind.PACKAGE_HASH,
    ) -> None:
        self._peers = peers
        self._key = bytes([kind]) + key
        self._holders_by_validator: dict[Validator, list[Holder]] = defaultdict(list)
        for holder in holders:
            self._holders_by_validator[holder.validator].append(holder)
        # A validator is removed after its last page.
        self._cursors = dict.fromkeys(self._holders_by_validator, Position(0))
        self.holders_by_position: dict[Position, set[Holder]] = defaultdict(set)

    async def fetch_pages(self, anchor_slot: int | None = None) -> bool:
        """Requests each validator's next page, and returns whether any arrived.

        With `anchor_slot`, it skips the pages that cannot have a report of that slot.
        """

        async def request_page(connection: Connection, validator: Validator) -> None:
            cursor = max(self._cursors[validator], Position(anchor_slot or 0))
            request = self._key + cursor.encode()
            [reply] = await connection.send_request(225, [request], 1, _MAX_PAGE_SIZE)
            page = decode_exact(reply, lambda reader: reader.read_list(Position.read))
            for position in page:
                self.holders_by_position[position].update(self._holders_by_validator[validator])
            if len(page) == _PAGE_LENGTH and page[-1] > cursor:
                await self._verify_position(connection, page[-1])
                self._cursors[validator] = page[-1]
            else:
                del self._cursors[validator]

        validators = self._list_pending_validators(anchor_slot)
        return bool([_ async for _ in self._peers.poll_validators(validators, request_page)])

    def get_pending_indices(self, anchor_slot: int) -> set[int]:
        """Returns the indices that may hold reports of `anchor_slot` which they have not listed.

        An earlier holder that has never answered is not counted: it may stop after its handover.
        """
        return {
            holder.index
            for validator in self._list_pending_validators(anchor_slot)
            for holder in self._holders_by_validator[validator]
            if holder.is_current or self._cursors[validator] != Position(0)
        }

    def list_candidates(self, pending_indices: Collection[int] = ()) -> list[Position]:
        """Returns the reports that over a third of the indices hold, most holders first.

        Each of `pending_indices` counts as a holder of every report.
        """
        holder_counts = {
            position: len({holder.index for holder in holders}.union(pending_indices))
            for position, holders in self.holders_by_position.items()
        }
        max_faulty_count = self._peers.network.parameters.max_faulty_count
        candidates = (each for each, count in holder_counts.items() if count > max_faulty_count)
        return sorted(candidates, key=lambda each: (-holder_counts[each], each))

    async def _verify_position(self, connection: Connection, position: Position) -> None:
        """Raises unless the validator has its guarantee. Invented pages would never end."""
        kind, key, hashes = self._key[0], self._key[1:], [position.report_hash]
        [found] = await request_lookups(self._peers, connection, KeyKind.REPORT_HASH, hashes)
        for report in (each.report for each in found):
            report_key = (report.hash, report.package_hash, report.segments_root)[kind]
            if (report.position, report_key) == (position, key):
                return
        raise InvalidDataError(f"listed report 0x{position.report_hash.hex()} has no guarantee")

    def _list_pending_validators(self, anchor_slot: int | None) -> list[Validator]:
        return [
            validator
            for validator, cursor in self._cursors.items()
            if anchor_slot is None or cursor.anchor_slot <= anchor_slot
        ]
