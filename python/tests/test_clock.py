"""A client whose clock differs from the network's time."""

import asyncio
import time
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from harness import Deployment, assert_idle_until, start_devnet

from coreguard import (
    Client,
    Cursor,
    IncompleteListingError,
    Journal,
    OutcomeUnknownError,
    Receipt,
    UnavailableError,
)
from coreguard.codec import encode_int
from coreguard.listing import list_packages
from coreguard.network import get_monotonic_ms, get_time_ms
from coreguard.transport import get_alternative_name


def set_clock_behind(monkeypatch: pytest.MonkeyPatch) -> None:
    clock = SimpleNamespace(time_ns=lambda: time.time_ns() - 4 * 3600 * 10**9)
    monkeypatch.setattr("coreguard.network.time", clock)
    monkeypatch.setattr("coreguard.network._floor_offsets_ms", {})


async def test_submission_is_anchored_by_the_time_of_the_network(
    devnet: Deployment, client: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    first_slot = devnet.network.parameters.get_current_slot()
    set_clock_behind(monkeypatch)
    with Journal(tmp_path / "journal") as journal:
        receipt = await client.submit_resumable(devnet.key, 0, b"behind", journal)
    assert receipt.report.anchor_slot >= max(first_slot - 1, 1)
    assert not await client.sync_clock()


async def test_listing_ends_at_the_time_of_the_network(
    client: Client, receipt: Receipt, monkeypatch: pytest.MonkeyPatch
) -> None:
    set_clock_behind(monkeypatch)
    listed = await client.list_packages(receipt.report.core)
    assert receipt.report in [each.guarantee.report for each in listed]


async def test_clock_ahead_by_more_than_retention_skips_no_package(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    with start_devnet(validators=6, slot_ms=500, rotation_slots=6, retention_slots=600) as devnet:
        async with Client(devnet.network) as client, asyncio.timeout(30):
            report = (await client.submit_package(devnet.build_package(0, b"ahead"))).report
            clock = SimpleNamespace(time_ns=lambda: time.time_ns() + 400 * 10**9)
            monkeypatch.setattr("coreguard.network.time", clock)
            assert [each.guarantee.report for each in await client.list_packages(0)] == [report]
            follower = client.follow_packages(Cursor.create(devnet.network, [0]))
            assert (await anext(follower)).report == report


async def test_package_that_the_floors_have_overtaken_is_listed(
    client: Client, receipt: Receipt, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("coreguard.listing.fetch_confirmed_slot", AsyncMock(return_value=10**9))
    listed = await list_packages(client._peers, receipt.report.core, range(10**8))
    assert (receipt.report, True) in [(each.guarantee.report, each.is_certified) for each in listed]


async def test_clocks_of_the_client_and_most_of_the_validators_ahead_skip_no_package(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    with start_devnet(validators=6, slot_ms=500, rotation_slots=6, retention_slots=600) as devnet:
        async with Client(devnet.network) as client, asyncio.timeout(30):
            report = (await client.submit_package(devnet.build_package(0, b"ahead"))).report
            clock = SimpleNamespace(time_ns=lambda: time.time_ns() + 400 * 10**9)
            monkeypatch.setattr("coreguard.network.time", clock)
            time_ms, floor_ms = (encode_int(each.time_ns() // 10**6, 8) for each in (clock, time))
            replies = {209: [time_ms + bytes(9)], 234: [time_ms + floor_ms], 208: [], 232: []}
            replies |= {205: [], 214: []}
            cursor = replace(Cursor.create(devnet.network, [0]), has_advanced=True)
            async with (
                devnet.mock_validators(range(4), replies) as (network, kinds),
                Client(network) as other_client,
            ):
                follower = other_client.follow_packages(cursor)
                await assert_idle_until(follower, lambda _: 214 in kinds)
            assert (await anext(client.follow_packages(follower.cursor))).report == report


async def test_listing_beyond_the_known_schedule_needs_every_validator(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    with start_devnet(validators=6, slot_ms=500, rotation_slots=6, retention_slots=10**8) as devnet:
        async with Client(devnet.network) as client, asyncio.timeout(90):
            report = (await client.submit_package(devnet.build_package(0, b"ended"))).report
            clock = SimpleNamespace(time_ns=lambda: time.time_ns() + 365 * 86_400 * 10**9)
            monkeypatch.setattr("coreguard.network.time", clock)
            assert [each.guarantee.report for each in await client.list_packages(0)] == [report]
            devnet.kill_validators([0])
            with pytest.raises(IncompleteListingError, match="no known schedule record") as raised:
                await client.list_packages(0)
            assert [each.guarantee.report for each in raised.value.packages] == [report]


async def test_fast_clock_journals_no_future_anchor(
    devnet: Deployment, client: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = SimpleNamespace(time_ns=lambda: time.time_ns() + 3600 * 10**9)
    with Journal(tmp_path / "journal") as journal:
        with monkeypatch.context() as patch:
            patch.setattr("coreguard.network.time", clock)
            with pytest.raises(UnavailableError, match="local clock"):
                await client.submit_resumable(devnet.key, 0, b"fast", journal, timeout_secs=10)
        assert not journal.entries
        await client.submit_resumable(devnet.key, 0, b"fast", journal)


async def test_floor_that_the_network_has_lost_is_given_up(
    devnet: Deployment, client: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    parameters = devnet.network.parameters
    monkeypatch.setattr("coreguard.network._floor_offsets_ms", {})
    parameters.set_floor_offset(get_time_ms() + 3_600_000 - get_monotonic_ms())
    with Journal(tmp_path / "journal") as journal:
        receipt = await client.submit_resumable(devnet.key, 0, b"floor", journal, timeout_secs=20)
    assert receipt.report.anchor_slot <= parameters.get_slot(get_time_ms())


async def test_resubmission_after_retention_names_its_end() -> None:
    with start_devnet(validators=6, slot_ms=250, rotation_slots=6, retention_slots=24) as devnet:
        async with Client(devnet.network) as client:
            parameters, package = devnet.network.parameters, devnet.build_package(0, b"old")
            anchor_slot = (await client.submit_package(package)).report.anchor_slot
            slot_count = parameters.get_retention_end_slot(anchor_slot) + 1 - anchor_slot
            await asyncio.sleep(slot_count * parameters.slot_ms / 1000)
            with pytest.raises(OutcomeUnknownError, match="its retention ended"):
                await client.submit_package(package, timeout_secs=20)


async def test_network_older_than_its_retention_is_listed_with_a_third_down() -> None:
    with start_devnet(validators=6, slot_ms=250, rotation_slots=6, retention_slots=24) as devnet:
        async with Client(devnet.network) as client:
            await devnet.wait_for_slot(devnet.network.parameters.get_retention_end_slot(1))
            devnet.kill_validators([0, 1])
            assert await client.list_packages(0) == []


@pytest.mark.parametrize("stopped_count", [4, 6])
async def test_slow_clock_reads_after_most_validators_of_its_epoch_have_stopped(
    monkeypatch: pytest.MonkeyPatch, stopped_count: int
) -> None:
    with start_devnet(validators=6, slot_ms=500, rotation_slots=6, epoch_slots=6) as devnet:
        await devnet.wait_for_slot(12)
        async with Client(devnet.network) as client:
            report = (await client.submit_package(devnet.build_package(0, b"slow"))).report
        # In epoch 0, `stopped_count` indices have keys that no validator holds.
        [record] = devnet.network.records
        validators = record.roster.validators
        stopped = (replace(each, ed25519=each.ed25519[::-1]) for each in validators[:stopped_count])
        roster = replace(record.roster, validators=(*stopped, *validators[stopped_count:]))
        records = (
            replace(record, epoch_count=1, roster=roster),
            replace(record, first_epoch=1, epoch_count=record.epoch_count - 1),
        )
        peer = f"{get_alternative_name(validators[0].ed25519)}@127.0.0.1:{validators[0].port}"
        peers = [peer] if stopped_count == len(validators) else []
        set_clock_behind(monkeypatch)
        async with Client(
            replace(devnet.network, records=records), bootstrap_peers=peers
        ) as client:
            assert (await client.find_guarantee(report.package_hash)).report == report
