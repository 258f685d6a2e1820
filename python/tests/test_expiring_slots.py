"""Listings and followers at the end of retention, with mock validators and a manual clock."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from dataclasses import replace
from typing import Any
from unittest.mock import AsyncMock, MagicMock

import pytest

from coreguard import Cursor, ExpiredCursorError, UnavailableError
from coreguard.codec import encode_list
from coreguard.follower import Follower
from coreguard.listing import HolderCount, count_holders, list_packages
from coreguard.network import Parameters
from coreguard.report import Position
from coreguard.seals import ClosedSlots

PARAMETERS = Parameters(51, 0, 1000, 5, 60, 100, 2, True)
POSITION = Position(200, b"\1" * 32)
EXPIRY_SLOT = PARAMETERS.get_retention_end_slot(POSITION.anchor_slot)


class MockPeers:
    """Validators that answer in index order. All but `lacking_count` hold `POSITION`."""

    def __init__(self) -> None:
        self.network = MagicMock(id=bytes(32), parameters=PARAMETERS)
        self.current_slot = EXPIRY_SLOT - 4
        self.lacking_count = 0
        self.is_lacking_synced = False
        self.has_expiring_seals = False

    async def fetch_current_validators(self) -> range:
        return range(PARAMETERS.validator_count)

    async def fetch_closed_slots(self, _: Any, __: Any, slots: range, **___: bool) -> ClosedSlots:
        first_slot = PARAMETERS.get_first_retained_slot(self.current_slot + 8)
        if slots.start < first_slot and not self.has_expiring_seals:
            return ClosedSlots(slots.start, frozenset())
        positions = [POSITION] if POSITION.anchor_slot in slots else []
        return ClosedSlots(
            max(slots.start, min(slots.stop, self.current_slot - 20)), frozenset(positions)
        )

    async def poll_pooled(
        self, validators: Sequence[int], request: Any, _: int
    ) -> AsyncIterator[Any]:
        for index in validators:

            async def send_request(
                _: int, messages: list[bytes], *__: int, index: int = index
            ) -> list[bytes]:
                start, stop = (int.from_bytes(messages[0][i : i + 4], "little") for i in (0, 4))
                is_holder = index >= self.lacking_count
                page = (
                    [POSITION.encode()]
                    if is_holder and start <= POSITION.anchor_slot < stop
                    else []
                )
                # Only the slot of the missing report makes a page unsynced.
                is_synced = is_holder or self.is_lacking_synced or start > POSITION.anchor_slot
                return [bytes([is_synced]) + encode_list(page)]

            try:
                yield await request(MagicMock(send_request=send_request), index)
            except UnavailableError:
                continue


@pytest.fixture
def peers(monkeypatch: pytest.MonkeyPatch) -> MockPeers:
    peers = MockPeers()
    report = MagicMock(position=POSITION, anchor_slot=POSITION.anchor_slot, core=0, digests=[])

    async def count_holders(
        _: Any, positions: Sequence[Position], **__: bool
    ) -> dict[Position, HolderCount]:
        return dict.fromkeys(positions, HolderCount(PARAMETERS.quorum, PARAMETERS.quorum))

    monkeypatch.setattr("coreguard.network.get_time_ms", lambda: peers.current_slot * 1000)
    for module in ("coreguard.listing", "coreguard.follower"):
        fetch_slot = AsyncMock(side_effect=lambda *_, **__: peers.current_slot)
        monkeypatch.setattr(f"{module}.fetch_confirmed_slot", fetch_slot)
        monkeypatch.setattr(f"{module}.fetch_closed_slots", peers.fetch_closed_slots)
        monkeypatch.setattr(f"{module}.count_holders", count_holders)
    guarantees = {POSITION: MagicMock(report=report)}
    poll_guarantees = AsyncMock(side_effect=lambda _, positions: guarantees if positions else {})
    monkeypatch.setattr("coreguard.listing._poll_guarantees", poll_guarantees)
    for name, result in {
        "listing.fetch_confirmed_validators": range(PARAMETERS.validator_count),
        "listing._fetch_listed": guarantees,
        "follower.check_repetitions": {},
        "follower.fetch_guarantee": guarantees[POSITION],
    }.items():
        monkeypatch.setattr(f"coreguard.{name}", AsyncMock(return_value=result))
    monkeypatch.setattr(Follower, "_prepare_slot", AsyncMock(side_effect=lambda found, _: found))
    return peers


def create_follower(peers: Any, from_slot: int, *, has_advanced: bool = False) -> Follower:
    cursor = Cursor.create(peers.network, [0], from_slot=from_slot)
    return Follower(peers, replace(cursor, has_advanced=has_advanced))


async def run_pass(follower: Follower) -> list[Position]:
    return [each.report.position async for each in follower._run_pass(is_complete=True)]


@pytest.mark.parametrize("is_lacking_synced", [False, True])
@pytest.mark.parametrize("remaining_slots", [1, 8, 9])
async def test_third_of_the_validators_hides_no_expiring_package(
    peers: Any, remaining_slots: int, is_lacking_synced: bool
) -> None:
    peers.current_slot = EXPIRY_SLOT - remaining_slots
    peers.lacking_count, peers.is_lacking_synced = PARAMETERS.max_faulty_count, is_lacking_synced
    listed = await list_packages(peers, 0, range(POSITION.anchor_slot, peers.current_slot))
    assert [each.guarantee.report.position for each in listed] == [POSITION]


@pytest.mark.parametrize("is_lacking_synced", [False, True])
async def test_resumed_follower_returns_an_expiring_package_that_a_third_lacks(
    peers: MockPeers, is_lacking_synced: bool
) -> None:
    peers.lacking_count, peers.is_lacking_synced = PARAMETERS.max_faulty_count, is_lacking_synced
    follower = create_follower(peers, POSITION.anchor_slot, has_advanced=True)
    assert await run_pass(follower) == [POSITION]


async def test_listing_needs_no_synced_page_of_an_expiring_slot_with_seals(peers: Any) -> None:
    peers.lacking_count, peers.has_expiring_seals = PARAMETERS.max_faulty_count + 1, True
    listed = await list_packages(peers, 0, range(POSITION.anchor_slot, peers.current_slot))
    assert [each.guarantee.report.position for each in listed] == [POSITION]


async def test_follower_needs_no_synced_page_of_an_expiring_slot_with_seals(peers: Any) -> None:
    peers.lacking_count, peers.has_expiring_seals = PARAMETERS.max_faulty_count + 1, True
    follower = create_follower(peers, POSITION.anchor_slot, has_advanced=True)
    assert [*await run_pass(follower), *await run_pass(follower)] == [POSITION]


async def test_expiring_report_that_two_thirds_lack_does_not_enter_the_cursor(
    peers: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    invented = Position(POSITION.anchor_slot, b"\2" * 32)

    async def fetch_seals(_: Any, __: Any, slots: range, include_sealed: bool = False) -> Any:
        # With one liar and one validator down, only two thirds exclude it.
        closed = await peers.fetch_closed_slots(_, __, slots)
        is_listed = invented.anchor_slot in slots and not include_sealed
        return replace(closed, positions=closed.positions | ({invented} if is_listed else set()))

    monkeypatch.setattr("coreguard.follower.fetch_closed_slots", fetch_seals)
    peers.has_expiring_seals = True
    follower = create_follower(peers, POSITION.anchor_slot, has_advanced=True)
    assert await run_pass(follower) == [POSITION]
    assert invented not in follower.cursor.undecided


@pytest.mark.parametrize("max_holder_count", [0, PARAMETERS.validator_count])
async def test_one_pass_drops_several_expiring_reports_of_another_core(
    peers: Any, monkeypatch: pytest.MonkeyPatch, max_holder_count: int
) -> None:
    positions = [Position(POSITION.anchor_slot, bytes([index]) * 32) for index in range(2, 8)]
    counts = dict.fromkeys(positions, HolderCount(0, max_holder_count))
    monkeypatch.setattr("coreguard.follower.count_holders", AsyncMock(return_value=counts))
    guarantee = MagicMock(report=MagicMock(core=1))
    monkeypatch.setattr("coreguard.follower.fetch_guarantee", AsyncMock(return_value=guarantee))
    cursor = create_follower(peers, POSITION.anchor_slot + 1, has_advanced=True).cursor
    follower = Follower(peers, replace(cursor, undecided=frozenset(positions)))
    assert await run_pass(follower) == []
    assert not follower.cursor.undecided


async def test_count_waits_for_a_late_denial(peers: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    async def poll_flags(*_: Any) -> AsyncIterator[list[bool]]:
        yield [True]
        for _index in range(PARAMETERS.quorum - 1):
            await asyncio.sleep(0)
            yield [False]

    monkeypatch.setattr("coreguard.listing._STRAGGLER_TIMEOUT_SECS", 0)
    peers.fetch_holders, peers.poll_pooled = AsyncMock(return_value=[]), poll_flags
    counts = await count_holders(peers, [POSITION], needs_denials=True)
    assert counts[POSITION].decide_certified(PARAMETERS) is False


async def test_expiring_slots_without_seals_need_synced_pages_of_two_thirds(peers: Any) -> None:
    peers.lacking_count = PARAMETERS.max_faulty_count + 1
    with pytest.raises(UnavailableError, match="33 synced validators"):
        await list_packages(peers, 0, range(POSITION.anchor_slot, peers.current_slot))
    follower = create_follower(peers, POSITION.anchor_slot, has_advanced=True)
    with pytest.raises(UnavailableError, match="33 synced validators"):
        await run_pass(follower)
    assert follower.cursor.is_new(POSITION)


async def test_new_follower_does_not_wait_for_synced_pages_of_expiring_slots(
    peers: MockPeers,
) -> None:
    peers.lacking_count = PARAMETERS.max_faulty_count + 1
    follower = create_follower(peers, 0)
    await run_pass(follower)
    assert follower.cursor.boundary.anchor_slot == peers.current_slot - 20


@pytest.mark.parametrize("is_expired", [False, True])
async def test_new_cursor_with_a_future_from_slot_expires_with_that_slot(
    peers: MockPeers, is_expired: bool
) -> None:
    peers.current_slot = POSITION.anchor_slot - 10
    follower = create_follower(peers, POSITION.anchor_slot)
    assert await run_pass(follower) == []
    peers.current_slot = EXPIRY_SLOT if is_expired else EXPIRY_SLOT - 1
    if is_expired:
        with pytest.raises(ExpiredCursorError, match=f"slot {POSITION.anchor_slot}"):
            await run_pass(follower)
    else:
        assert await run_pass(follower) == [POSITION]
