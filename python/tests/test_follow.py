"""Listing and following cores, while validators are killed, restarted or lie."""

import asyncio
import json
import select
from collections.abc import AsyncIterator, Sequence
from dataclasses import replace
from functools import partial
from typing import Any
from unittest.mock import AsyncMock, MagicMock, patch

import pytest
from harness import Deployment, assert_idle_until, run_cli, start_cli, start_devnet

from coreguard import Client, Cursor, ExpiredCursorError, Import, InvalidDataError, UnavailableError
from coreguard.codec import encode_int, encode_list
from coreguard.expired_roots import has_deleted_exporter
from coreguard.follower import Follower
from coreguard.listing import HolderCount, Listing, _request_held, _request_page
from coreguard.lookup import request_lookups
from coreguard.order import sort_by_imports
from coreguard.progress import get_progress_callbacks
from coreguard.report import Position
from coreguard.search import fetch_header
from coreguard.transport import Connection


async def submit_blocks(devnet, client, cores, label):
    """Returns the report hashes of one new package per entry of `cores`."""
    packages = [devnet.build_package(core, f"{label} {i}".encode()) for i, core in enumerate(cores)]
    receipts = await asyncio.gather(*map(client.submit_package, packages))
    return sorted(receipt.report.hash for receipt in receipts)


async def sort_slot(client, guarantees):
    """Orders `guarantees` as a follower of their core does that has reached their slot."""
    report = guarantees[0].report
    cursor = Cursor.create(client.network, [report.core], from_slot=report.anchor_slot)
    return await sort_by_imports(client._peers, guarantees, cursor)


async def read_hashes(follower, count):
    async with asyncio.timeout(30):
        return [(await anext(follower)).report.hash for _ in range(count)]


async def test_follower_returns_closed_history_with_a_third_down():
    with start_devnet(validators=6, slot_ms=500, rotation_slots=6) as devnet:
        async with Client(devnet.network) as client:
            receipt = await client.submit_package(devnet.build_package(0, b"history"))
            async with asyncio.timeout(60):
                while len(await list_confirmers(client, receipt.report.position)) < 6:
                    await asyncio.sleep(0.5)
            devnet.kill_validators([0, 1])
            follower = client.follow_packages(Cursor.create(devnet.network, [0]))
            assert await read_hashes(follower, 1) == [receipt.report.hash]
            assert [each.is_certified for each in await client.list_packages(0)] == [True]


async def list_confirmers(client, position):
    peers, request = client._peers, partial(_request_held, [position], kind=243)
    replies = peers.poll_pooled(await peers.fetch_current_validators(), request)
    return [reply async for reply in replies if reply]


async def test_follower_returns_each_package_once_across_kills_and_the_cli(tmp_path, monkeypatch):
    # Validators' earlier counts would otherwise confirm packages as their slots happen to close.
    monkeypatch.setattr("coreguard.listing._select_confirmed", AsyncMock(return_value=set()))
    with start_devnet(validators=6, slot_ms=500, rotation_slots=6) as devnet:
        network, cursor_path = devnet.network, tmp_path / "cursor"
        new_cursor = Cursor.create(network, [0, 1])
        async with Client(network) as client:
            past_hashes = await submit_blocks(devnet, client, [0, 1, 0], "past")
            follower = client.follow_packages(new_cursor)
            hashes = await read_hashes(follower, 1)
            follower = client.follow_packages(Cursor.parse(str(follower.cursor)))
            assert sorted(hashes + await read_hashes(follower, 2)) == past_hashes

            devnet.kill_validators([0])
            hashes, live_hashes = await asyncio.gather(
                read_hashes(follower, 2), submit_blocks(devnet, client, [0, 1], "live")
            )
            assert sorted(hashes) == live_hashes
            end = Position(network.parameters.get_current_slot() + 1)

            devnet.kill_validators([1])
            listed = await client.list_packages(0)
            assert [each.is_certified for each in listed] == [None] * 3
            with pytest.raises(UnavailableError, match="4 validators assure"):
                await client.collect_receipt(listed[0].guarantee)

            with devnet.start_nodes([1]):
                await assert_idle_until(follower, lambda cursor: cursor.boundary >= end)
                assert not follower.cursor.finished
                assert [each.is_certified for each in await client.list_packages(0)] == [True] * 3

                # Validator 2 completes the quorum of clocks and seals, but confirms no shard.
                replies = {234: [2 * encode_int(1 << 60, 8)], 208: [], 232: []}
                replies[214] = [bytes(4) + 8 * b"\xff" + b"\1\0"]
                async with (
                    devnet.mock_validators([0, 2], replies) as (mock_network, _),
                    Client(mock_network) as other_client,
                ):
                    other = other_client.follow_packages(new_cursor)
                    await assert_idle_until(other, lambda cursor: cursor.boundary >= end)
                assert len(other.cursor.undecided) == 5
                other = client.follow_packages(other.cursor)
                hashes = await read_hashes(other, 2)

                cursor_path.write_text(str(other.cursor))
                options = {"network": devnet.network_path, "core": "0,1", "cursor": cursor_path}
                with start_cli("follow", "--json", **options) as process:
                    lines = [json.loads(process.stdout.readline()) for _ in range(3)]
                hashes += [bytes.fromhex(line["report_hash"][2:]) for line in lines]
                assert sorted(hashes) == sorted(past_hashes + live_hashes)

                last_hashes = await submit_blocks(devnet, client, [1], "last")
                other = client.follow_packages(Cursor.load(cursor_path))
                assert await read_hashes(other, 1) == await read_hashes(follower, 1) == last_hashes


@pytest.mark.parametrize("page_length", [2, 4096])
async def test_listing_equals_that_of_the_cli(devnet, client, monkeypatch, page_length):
    async def request_short_page(*arguments, **options):
        return (await _request_page(*arguments, **options))[:page_length]

    monkeypatch.setattr("coreguard.listing._PAGE_LENGTH", page_length)
    monkeypatch.setattr("coreguard.listing._request_page", request_short_page)
    await submit_blocks(devnet, client, [2, 2, 2], f"listed {page_length}")
    listed = await client.list_packages(2)
    rows = run_cli("list", network=devnet.network_path, core=2)["packages"]
    assert len(listed) >= 3
    assert [(f"0x{each.guarantee.report.hash.hex()}", each.is_certified) for each in listed] == [
        (row["report_hash"], row["is_certified"]) for row in rows
    ]
    slot = listed[-1].guarantee.report.anchor_slot
    parts = await client.list_packages(2, end_slot=slot)
    parts += await client.list_packages(2, from_slot=slot)
    assert [each.guarantee.report for each in parts] == [each.guarantee.report for each in listed]


async def test_collected_receipt_verifies_with_the_cli(devnet, client, receipt, published_data):
    guarantee = await client.find_guarantee(receipt.report.package_hash)
    result = devnet.verify_with_cli(await client.collect_receipt(guarantee), published_data)
    assert result["report_hash"] == f"0x{receipt.report.hash.hex()}"


@pytest.mark.parametrize("fault", ["empty", "unsynced", "false_page", "no_guarantee"])
async def test_faulty_listers_hide_no_package(devnet, client, receipt, fault, monkeypatch):
    async def fail_without_quorum(_):
        raise UnavailableError("no quorum")

    # The pages must suffice without seals.
    monkeypatch.setattr("coreguard.listing.fetch_confirmed_slot", fail_without_quorum)
    # After this delay, a slow mock would be sorted last or replaced by an honest lister.
    monkeypatch.setattr("coreguard.peers._POLL_HEDGE_DELAY_SECS", 600)
    position = receipt.report.position
    false_page = [Position(position.anchor_slot, index.to_bytes(32)) for index in range(4096)]
    page = {"false_page": false_page, "no_guarantee": [position]}.get(fault, [])
    reply = bytes([fault != "unsynced"]) + encode_list(map(Position.encode, page))
    async with (
        devnet.mock_validators(range(3), {208: [reply], 205: [], 232: []}) as (network, kinds),
        Client(network) as other_client,
    ):
        # The order of earlier replies must not put the six honest listers first.
        other_client._peers._poll_reply_times = MagicMock(get=lambda _, default: default)
        reports = [each.guarantee.report for each in await other_client.list_packages(1)]
    assert kinds.count(208) >= 3
    assert receipt.report in reports
    assert reports == [each.guarantee.report for each in await client.list_packages(1)]


async def test_follower_orders_a_slot_by_imports_and_filters_by_builder(devnet, client):
    slot = devnet.network.parameters.get_current_slot() + 1
    await devnet.wait_for_slot(slot)
    hashes: list[bytes] = []
    imports: list[tuple[bytes, int]] = []
    while len(hashes) < 3 or hashes == sorted(hashes):
        data = f"chain {len(hashes)}".encode()
        package = devnet.build_package(0, data, imports=imports, anchor_slot=slot)
        report = (await client.submit_package(package)).report
        hashes.append(report.hash)
        imports = [(report.segments_root, 0)]
    builder = devnet.key.public_key().public_bytes_raw()
    cursor = Cursor.create(devnet.network, [0], from_slot=slot, builder=builder)
    assert await read_hashes(client.follow_packages(cursor), len(hashes)) == hashes
    follower = client.follow_packages(replace(cursor, builder=bytes(32)))
    await assert_idle_until(follower, lambda cursor: len(cursor.finished) == len(hashes))


async def test_only_a_cursor_that_has_advanced_expires(devnet, client, receipt, monkeypatch):
    await devnet.wait_for_slot(1)
    monkeypatch.setattr(
        "coreguard.network.Parameters.get_retention_end_slot", lambda _, slot: slot * 10_000 + 1
    )
    monkeypatch.setattr("coreguard.network.Parameters.get_first_retained_slot", lambda *_: 1)
    await submit_blocks(devnet, client, [1], "retained")
    cursor = Cursor.create(devnet.network, [1])
    assert await read_hashes(client.follow_packages(cursor), 1)
    with pytest.raises(ExpiredCursorError, match="slot 0"):
        await read_hashes(client.follow_packages(replace(cursor, has_advanced=True)), 1)


async def test_cursor_expires_although_the_validators_have_lost_their_running_time(
    devnet: Deployment, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Such a validator deletes nothing more, but may have deleted the cursor's slots already."""
    # This is the reply to CE 228 of a validator without a running time.
    connection = MagicMock(send_request=AsyncMock(return_value=[b"\0"]))

    async def poll_pooled(validators: Sequence[Any], request: Any) -> AsyncIterator[Any]:
        for validator in validators:
            yield await request(connection, validator)

    peers = MagicMock(network=devnet.network, poll_pooled=poll_pooled)
    slot = devnet.network.parameters.get_retention_end_slot(100)
    monkeypatch.setattr("coreguard.follower.fetch_confirmed_slot", AsyncMock(return_value=slot))
    validators = range(devnet.network.parameters.validator_count)
    monkeypatch.setattr(
        "coreguard.clock.fetch_confirmed_validators", AsyncMock(return_value=validators)
    )
    cursor = replace(Cursor.create(devnet.network, [0]), has_advanced=True)
    with pytest.raises(ExpiredCursorError, match="slot 0"):
        await Follower(peers, cursor)._apply_retention()


async def test_invalid_cursors_are_rejected(devnet, client):
    cursor = Cursor.create(devnet.network, [0])
    for text in ("", "cursor", str(cursor)[:-2], "0x02" + str(cursor)[4:]):
        with pytest.raises(InvalidDataError, match="cursor is"):
            Cursor.parse(text)
    with pytest.raises(ValueError, match="is for network"):
        client.follow_packages(replace(cursor, network_id=bytes(32)))
    for cores, message in [([], "cores is empty"), ([3], "core is 3")]:
        with pytest.raises(ValueError, match=message):
            Cursor.create(devnet.network, cores)


def test_truncated_last_line_of_a_cursor_file_is_ignored(devnet, tmp_path):
    cursors = [Cursor.create(devnet.network, [0], from_slot=slot) for slot in range(3)]
    (path := tmp_path / "cursor").write_text("\n".join(map(str, cursors))[:-2])
    assert Cursor.load(path) == cursors[1]


async def test_first_request_after_a_restart_replaces_the_stale_connections():
    with start_devnet(validators=6, slot_ms=500, rotation_slots=6) as devnet:
        async with Client(devnet.network) as client, Client(devnet.network) as other_client:
            guarantee = (await client.submit_package(devnet.build_package(0, b"block"))).guarantee
            await client.collect_receipt(guarantee)
            devnet.kill_validators([0, 1, 2])
            with devnet.start_nodes([0, 1, 2]):
                cursor = Cursor.create(devnet.network, [0])
                await read_hashes(other_client.follow_packages(cursor), 1)
                assert (await client.collect_receipt(guarantee)).guarantee == guarantee


async def test_follower_and_listing_keep_a_sealed_report_that_every_lister_omits(monkeypatch):
    async def request_empty_page(*_, **__):
        return ()

    with start_devnet(validators=6, slot_ms=250, rotation_slots=6) as devnet:
        parameters = devnet.network.parameters
        async with Client(devnet.network) as client:
            hashes = await submit_blocks(devnet, client, [0], "omitted")
            end = Position(parameters.get_current_slot() + 1)
            monkeypatch.setattr("coreguard.listing._request_page", request_empty_page)
            follower = client.follow_packages(Cursor.create(devnet.network, [0]))
            assert await read_hashes(follower, 1) == hashes
            await assert_idle_until(follower, lambda cursor: cursor.boundary >= end)
            assert not follower.cursor.undecided
            listed = await client.list_packages(0)
            assert [each.guarantee.report.hash for each in listed] == hashes


async def test_order_holds_across_cores_after_a_failed_fetch(devnet, client, monkeypatch):
    failed_hashes = set()

    async def fail_first_fetch(peers, holders, guarantee):
        if guarantee.report.hash not in failed_hashes:
            failed_hashes.add(guarantee.report.hash)
            raise UnavailableError("no validator answers")
        return await fetch_header(peers, holders, guarantee)

    monkeypatch.setattr("coreguard.order.fetch_header", fail_first_fetch)
    slot = devnet.network.parameters.get_current_slot() + 1
    await devnet.wait_for_slot(slot)
    hashes: list[bytes] = []
    imports: list[tuple[bytes, int]] = []
    while hashes == sorted(hashes):
        data = f"cores {len(hashes)}".encode()
        package = devnet.build_package(len(hashes) % 2, data, imports=imports, anchor_slot=slot)
        report = (await client.submit_package(package)).report
        hashes.append(report.hash)
        imports = [(report.segments_root, 0)]
    cursor = Cursor.create(devnet.network, [0, 1], from_slot=slot)
    assert await read_hashes(client.follow_packages(cursor), len(hashes)) == hashes


@pytest.mark.parametrize("field", ["finished", "undecided"])
async def test_cursor_with_an_expired_position_expires(devnet, client, monkeypatch, field):
    await devnet.wait_for_slot(2)
    monkeypatch.setattr(
        "coreguard.network.Parameters.get_retention_end_slot", lambda _, slot: slot * 10_000 + 1
    )
    monkeypatch.setattr("coreguard.network.Parameters.get_first_retained_slot", lambda *_: 1)
    await submit_blocks(devnet, client, [1], field)
    cursor, positions = Cursor.create(devnet.network, [1]), frozenset([Position(0)])
    if field == "finished":
        cursor = replace(cursor, finished=positions)
    else:
        cursor = replace(cursor.advance_boundary(1), undecided=positions)
    with pytest.raises(ExpiredCursorError, match="slot 0") as raised:
        await read_hashes(client.follow_packages(cursor), 1)
    next_cursor = raised.value.next_cursor
    assert next_cursor == (None if field == "finished" else replace(cursor, undecided=frozenset()))
    if next_cursor:
        assert await read_hashes(client.follow_packages(next_cursor), 1)


async def test_first_read_of_shards_after_restarts_succeeds() -> None:
    with start_devnet(validators=6, slot_ms=500, rotation_slots=6) as devnet:
        async with Client(devnet.network) as client, Client(devnet.network) as other_client:
            guarantee = (await client.submit_package(devnet.build_package(0, b"block"))).guarantee
            await devnet.wait_for_all_holders(guarantee.report)
            # Five validators cannot give a quorum unless the client connects to each of them.
            devnet.kill_validators([5])
            await client.collect_receipt(guarantee)
            devnet.kill_validators(range(4))
            with devnet.start_nodes(range(4)):
                cursor = Cursor.create(devnet.network, [0])
                await read_hashes(other_client.follow_packages(cursor), 1)
                assert await client.fetch_file(guarantee, from_shards=True) == b"block"


@pytest.mark.parametrize("first_state", [b"unchanged", b"reverted"])
async def test_importer_follows_its_exporter_if_it_exports_an_earlier_state(
    devnet: Deployment, client: Client, first_state: bytes
) -> None:
    state = (await client.submit_package(devnet.build_package(1, b"unchanged"))).report
    slot = devnet.network.parameters.get_current_slot() + 1
    await devnet.wait_for_slot(slot)
    guarantees, imports = [], [Import(state.segments_root, 0)]
    for data in (first_state, b"unchanged"):
        package = devnet.build_package(1, data, imports=imports, anchor_slot=slot)
        guarantees.append((await client.submit_package(package)).guarantee)
        imports = [Import(guarantees[0].report.segments_root, 0)]
        if data == b"unchanged":
            imports = [Import(package.hash, 0, is_by_package=True)]
    for listed in (guarantees, guarantees[::-1]):
        assert await sort_slot(client, listed) == guarantees


async def test_closed_slots_need_no_synced_page_and_lose_their_excluded_reports(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def request_page(
        connection: Connection, core: int, slots: range, after: Position, *, needs_sync: bool = True
    ) -> Sequence[Position]:
        if needs_sync and slot in slots:
            raise UnavailableError("the validator is unsure of a report")
        return await _request_page(connection, core, slots, after, needs_sync=needs_sync)

    with start_devnet(validators=6, slot_ms=250, rotation_slots=6) as devnet:
        async with Client(devnet.network) as client:
            report = (await client.submit_package(devnet.build_package(0, b"closed"))).report
            slot, excluded = report.anchor_slot, Position(report.anchor_slot, b"\1" * 32)
            follower = client.follow_packages(Cursor.create(devnet.network, [0]))
            await read_hashes(follower, 1)
            await assert_idle_until(follower, lambda each: each.boundary.anchor_slot > slot + 2)

            other = client.follow_packages(follower.cursor.mark_undecided(excluded))
            await assert_idle_until(other, lambda cursor: not cursor.undecided)

            monkeypatch.setattr("coreguard.listing._request_page", request_page)
            for indices in ([], [0, 1]):
                devnet.kill_validators(indices)
                assert [
                    each.guarantee.report
                    for each in await client.list_packages(0, end_slot=slot + 2)
                ] == [report]


async def test_importer_follows_an_exporter_that_the_first_listing_of_its_core_has_missed(
    devnet: Deployment, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    slot = devnet.network.parameters.get_current_slot() + 1
    await devnet.wait_for_slot(slot)
    exporter = devnet.build_package(0, b"missed", anchor_slot=slot)
    imports = [Import(exporter.hash, 0, is_by_package=True)]
    packages = [exporter, devnet.build_package(1, b"found", imports=imports, anchor_slot=slot)]
    reports = [(await client.submit_package(each)).report for each in packages]
    # The sole lister must have the importer.
    await devnet.wait_for_all_holders(reports[1])
    positions = {each.position for each in reports}
    stale_cores = {0}

    async def request_page(
        connection: Connection, core: int, *arguments: Any, **options: Any
    ) -> Any:
        if core in stale_cores:
            stale_cores.remove(core)
            return ()
        return await _request_page(connection, core, *arguments, **options)

    monkeypatch.setattr("coreguard.listing._request_page", request_page)
    listing = Listing(client._peers, [0, 1], positions.__contains__, is_complete=False)
    batches = [batch async for batch, _ in listing.fetch_batches(range(slot, slot + 1))]
    assert [set(batch) for batch in batches] == [positions]


async def test_live_listing_has_an_exporter_that_its_first_lister_lacks(
    devnet: Deployment, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    exporter = (await client.submit_package(devnet.build_package(0, b"slow"))).report
    slot, imports = exporter.anchor_slot, [Import(exporter.package_hash, 0, is_by_package=True)]
    package = devnet.build_package(0, b"fast", imports=imports, anchor_slot=slot)
    importer = (await client.submit_package(package)).report
    # The first lister must have the importer.
    await devnet.wait_for_all_holders(importer)
    positions, listers = {exporter.position, importer.position}, []

    async def request_page(connection: Connection, *arguments: Any, **options: Any) -> Any:
        page = await _request_page(connection, *arguments, **options)
        listers.append(connection)
        return [each for each in page if each != exporter.position or connection is not listers[0]]

    monkeypatch.setattr("coreguard.listing._request_page", request_page)
    listing = Listing(client._peers, [0], positions.__contains__, is_complete=False)
    batches = [batch async for batch, _ in listing.fetch_batches(range(slot, slot + 1))]
    assert [set(batch) for batch in batches] == [positions]


async def test_importer_follows_an_exporter_if_a_slot_repeats_states(
    devnet: Deployment, client: Client
) -> None:
    report = (await client.submit_package(devnet.build_package(2, b"state Z"))).report
    slot, guarantees = devnet.network.parameters.get_current_slot() + 1, []
    await devnet.wait_for_slot(slot)
    for data in (b"state A", b"state B", b"state A", b"state Z"):
        imports = [(report.segments_root, 0)]
        package = devnet.build_package(2, data, imports=imports, anchor_slot=slot)
        guarantees.append((await client.submit_package(package)).guarantee)
        report = guarantees[-1].report
    ordered = await sort_slot(client, [guarantees[index] for index in (1, 2, 3, 0)])
    assert ordered[0] == guarantees[0]
    assert ordered.index(guarantees[1]) < ordered.index(guarantees[2])


@pytest.mark.parametrize(
    ("origin_core", "origin_age", "last_core"), [(1, 1, 1), (1, 1, 2), (2, 0, 1), (2, 0, 2)]
)
async def test_later_package_does_not_count_as_an_earlier_exporter(
    devnet: Deployment, client: Client, origin_core: int, origin_age: int, last_core: int
) -> None:
    slot, guarantees = devnet.network.parameters.get_current_slot() + 2, []
    imports: list[tuple[bytes, int]] = []
    await devnet.wait_for_slot(slot)
    steps = [(origin_core, origin_age, "Z"), (1, 0, "A"), (1, 0, "Z"), (last_core, 0, "A\0")]
    for core, age, state in steps:
        data = f"{slot} {state}".encode()
        package = devnet.build_package(core, data, imports=imports, anchor_slot=slot - age)
        guarantees.append((await client.submit_package(package)).guarantee)
        imports = [(guarantees[-1].report.segments_root, 0)]
    follower = client.follow_packages(Cursor.create(devnet.network, [1], from_slot=slot))
    expected = guarantees[1:3]
    repetitions = {each.report.position: False for each in expected}
    assert await follower._prepare_slot(expected[::-1], repetitions) == expected


@pytest.mark.parametrize("is_by_package", [False, True])
async def test_cycle_starts_at_the_root_that_another_core_has_exported_first(
    is_by_package: bool,
) -> None:
    async def count_all_but_one(_, positions):
        return {each: HolderCount(3 if each == uncertified else 6, 6) for each in positions}

    with start_devnet(validators=6, slot_ms=1500, rotation_slots=6) as devnet:
        async with Client(devnet.network) as client:
            await client.submit_package(devnet.build_package(0, b"the validators are ready"))
            slot, guarantees = devnet.network.parameters.get_current_slot(), []
            imports: list[Import] = []
            for core, state in [(1, b"Y"), (1, b"Z"), (0, b"A"), (0, b"Z"), (1, b"B"), (1, b"A")]:
                package = devnet.build_package(core, state, imports=imports, anchor_slot=slot)
                guarantees.append((await client.submit_package(package)).guarantee)
                imports = [Import(guarantees[-1].report.segments_root, 0)]
                if is_by_package and state in (b"Y", b"B"):
                    imports = [Import(package.hash, 0, is_by_package=True)]
            expected, others = guarantees[2:4], [guarantees[1], *guarantees[4:]]
            for uncertified in (None, *(each.report.position for each in others)):
                with (
                    patch("coreguard.order.count_holders", count_all_but_one),
                    patch("coreguard.order.fetch_header", wraps=fetch_header) as fetch,
                ):
                    for listed in (expected, expected[::-1]):
                        assert await sort_slot(client, listed) == expected
                assert all(c.args[2].report.position != uncertified for c in fetch.call_args_list)
            with (
                patch("coreguard.order._MAX_TRACED_COUNT", 2),
                patch("coreguard.order.fetch_header", wraps=fetch_header) as fetch,
            ):
                await sort_slot(client, expected)
            assert fetch.call_count == len(expected) + 2


async def test_new_cursor_does_not_expire_during_its_first_listing() -> None:
    async def request_page(*arguments: Any, **options: Any) -> Any:
        await devnet.wait_for_slot(start_slot + 20)
        return await _request_page(*arguments, **options)

    with start_devnet(validators=6, slot_ms=250, rotation_slots=6, retention_slots=120) as devnet:
        async with Client(devnet.network) as client:
            await devnet.wait_for_slot(125)
            report = (await client.submit_package(devnet.build_package(0, b"retained"))).report
            start_slot = devnet.network.parameters.get_current_slot()
            follower = client.follow_packages(Cursor.create(devnet.network, [0]))
            with patch("coreguard.listing._request_page", request_page):
                assert await read_hashes(follower, 1) == [report.hash]


async def test_new_follower_outlasts_the_expiry_of_what_it_has_returned_in_an_outage() -> None:
    with start_devnet(validators=6, slot_ms=500, rotation_slots=6, retention_slots=80) as devnet:
        async with Client(devnet.network) as client:
            report = (await client.submit_package(devnet.build_package(0, b"oldest"))).report
            end_slot = devnet.network.parameters.get_retention_end_slot(report.anchor_slot)
            # Four validators can show a quorum only if they have counted it before the outage.
            async with asyncio.timeout(60):
                while len(await list_confirmers(client, report.position)) < 6:
                    await asyncio.sleep(0.5)
            await devnet.wait_for_slot(end_slot - 50)
            devnet.kill_validators([0, 1])
            follower = client.follow_packages(Cursor.create(devnet.network, [0]))
            assert await read_hashes(follower, 1) == [report.hash]
            get_slot = devnet.network.parameters.get_current_slot
            await assert_idle_until(follower, lambda _: get_slot() >= end_slot + 2)
            with devnet.start_nodes([0, 1]):
                await assert_idle_until(follower, lambda cursor: cursor.has_advanced)


async def test_importer_follows_its_exporter_if_it_restores_the_state_of_a_deleted_package() -> (
    None
):
    with start_devnet(validators=6, slot_ms=250, rotation_slots=6, retention_slots=120) as devnet:
        async with Client(devnet.network) as client:
            # This exporter expires before the import of its root.
            first = (await client.submit_package(devnet.build_package(0, b"state Y"))).report
            await devnet.wait_for_slot(first.anchor_slot + 45)
            origin = (await client.submit_package(devnet.build_package(0, b"state X"))).report
            report, guarantees = origin, []
            slot = devnet.network.parameters.get_retention_end_slot(first.anchor_slot) + 2
            await devnet.wait_for_slot(slot)
            for data in (b"state Y", b"state X"):
                package = devnet.build_package(0, data, imports=[(report.segments_root, 0)])
                guarantees.append((await client.submit_package(package)).guarantee)
                report = guarantees[-1].report
            async with asyncio.timeout(60):
                while not await has_deleted_exporter(client._peers, origin.segments_root, 0):
                    await asyncio.sleep(0.25)
            assert await sort_slot(client, guarantees[::-1]) == guarantees


async def test_unconfirmed_report_of_another_core_leaves_the_cursor(devnet, client, receipt):
    async def count_unknown(_, positions, **__):
        return {position: HolderCount(4, 6) for position in positions}

    position = receipt.report.position
    cursor = Cursor.create(devnet.network, [0], from_slot=position.anchor_slot + 1)
    with (
        patch("coreguard.follower.count_holders", count_unknown),
        patch("coreguard.follower.Follower._drop_excluded"),
    ):
        follower = client.follow_packages(cursor.mark_undecided(position))
        await assert_idle_until(follower, lambda cursor: position not in cursor.undecided)


async def test_report_that_expires_long_after_its_last_denial_is_an_error(devnet, client):
    await devnet.wait_for_slot(2)
    cursor = Cursor.create(devnet.network, [0], from_slot=1, builder=bytes(32))
    follower = client.follow_packages(cursor.mark_undecided(Position(0, b"\1" * 32)))
    with patch("coreguard.follower.Follower._drop_excluded"):
        await assert_idle_until(follower, lambda _: bool(follower._uncertified))
    end_slot = devnet.network.parameters.get_retention_end_slot(0)
    with (
        patch("coreguard.follower.fetch_confirmed_slot", return_value=end_slot),
        pytest.raises(ExpiredCursorError, match="slot 0"),
    ):
        await read_hashes(follower, 1)


async def test_sigterm_on_a_full_pipe_leaves_no_partial_line_of_the_cli(devnet, client, tmp_path):
    await submit_blocks(devnet, client, [2, 2, 2], "long lines")
    # Each line has about 44 KB, so a pipe of 64 KiB takes a part of the second.
    finished = frozenset(Position(1 << 30, index.to_bytes(32)) for index in range(600))
    (path := tmp_path / "cursor").write_text(
        str(replace(Cursor.create(devnet.network, [2]), finished=finished))
    )
    with start_cli("follow", "--json", network=devnet.network_path, core=2, cursor=path) as process:
        assert select.select([process.stdout], [], [], 60)[0]
        process.terminate()
        process.wait(60)
        assert process.stdout.read()[-2:] == "}\n"


@pytest.mark.parametrize("fault", ["expiring_pages", "slow_lookup", "slow_expiring_page"])
async def test_lister_of_invented_reports_does_not_prolong_a_listing(
    devnet, client, receipt, monkeypatch, fault
):
    peers, position, liar = client._peers, receipt.report.position, devnet.get_validator(0)
    page_length, slow_lookups = 4096 - (fault == "slow_expiring_page"), []

    async def request_page(connection, core, slots, after, **options):
        if connection._validator != liar:
            return await _request_page(connection, core, slots, after, **options)
        start = int.from_bytes(after.report_hash) + 1 if after else 1
        return [Position(slots.start, (start + index).to_bytes(32)) for index in range(page_length)]

    async def look_up_reports(peers, connection, kind, keys):
        if connection._validator == liar and "slow" in fault:
            slow_lookups.append(keys)
            while True:
                await asyncio.sleep(0.1)
                for callback in get_progress_callbacks():
                    callback(5_000)
        return await request_lookups(peers, connection, kind, keys)

    monkeypatch.setattr("coreguard.listing._request_page", request_page)
    monkeypatch.setattr("coreguard.listing.request_lookups", look_up_reports)
    if "expiring" in fault:
        monkeypatch.setattr("coreguard.listing.MAX_CLOCK_SKEW_MS", 1 << 60)
    listing = Listing(peers, [1], is_complete=False)
    slots = range(position.anchor_slot, position.anchor_slot + 1)
    async with asyncio.timeout(60):
        listed = [each async for batch, _ in listing.fetch_batches(slots) for each in batch]
    assert position in listed
    assert listing._excluded_validators <= {liar}
    # One batch asks the lister, and again in the poll of two thirds.
    assert len(slow_lookups) <= 2
