"""Listing and following cores."""

import asyncio
import json
import pickle

import pytest
from harness import run_cli, start_cli, start_devnet

from coreguard import (
    Client,
    Cursor,
    ExpiredCursorError,
    InvalidDataError,
    LedgerCursor,
    UnavailableError,
)

LISTER_WITH_A_FAST_CLOCK = """
async def list_core():
    async with Client(network) as client:
        try:
            await client.list_packages(0)
        except IncompleteListingError as error:
            print(*(each.guarantee.report.hash.hex() for each in error.packages))

asyncio.run(list_core())
"""


async def submit_blocks(devnet, client, cores, label):
    """Returns the report hashes of one new package per entry of `cores`."""
    packages = [devnet.build_package(core, f"{label} {i}".encode()) for i, core in enumerate(cores)]
    receipts = await asyncio.gather(*map(client.submit_package, packages))
    return sorted(receipt.report.hash for receipt in receipts)


async def read_hashes(follower, count):
    async with asyncio.timeout(60):
        return [(await anext(follower)).report.hash for _ in range(count)]


def get_first_retained_slot(devnet):
    return run_cli("status", network=devnet.network_path, samples=0)["first_retained_slot"]


async def test_cursor_passes_between_followers_and_the_cli(devnet, client, tmp_path):
    expected = await submit_blocks(devnet, client, [0, 1, 0], "past")
    builder = devnet.key.public_key().public_bytes_raw()
    follower = client.follow_packages(Cursor.create(devnet.network, [0, 1], builder=builder))
    hashes = await read_hashes(follower, 1)
    follower = client.follow_packages(Cursor.parse(str(follower.cursor)))
    hashes += await read_hashes(follower, 1)
    assert not follower.is_disputed
    assert not follower.is_order_uncertain

    (path := tmp_path / "cursor").write_text(str(follower.cursor))
    options = {"network": devnet.network_path, "core": "0,1", "builder": f"0x{builder.hex()}"}
    with start_cli("follow", "--json", cursor=path, **options) as process:
        hashes.append(bytes.fromhex(json.loads(process.stdout.readline())["report_hash"][2:]))
    assert sorted(hashes) == expected

    follower = client.follow_packages(Cursor.load(path))
    hashes, live_hashes = await asyncio.gather(
        read_hashes(follower, 1), submit_blocks(devnet, client, [1], "live")
    )
    assert hashes == live_hashes


async def test_final_order_is_that_of_the_cli_and_its_cursor_resumes(devnet, client):
    from_slot = devnet.network.parameters.get_current_slot()
    expected = await submit_blocks(devnet, client, [0, 1, 0], "final")
    cursor, packages = LedgerCursor.create(devnet.network, [0, 1], from_slot=from_slot), []
    async with asyncio.timeout(60):
        while not set(expected) <= {each.guarantee.report.hash for each in packages}:
            follower = client.follow_ledger(pickle.loads(pickle.dumps(cursor)))
            packages.append(await anext(follower))
            cursor = follower.cursor
    with pytest.raises(InvalidDataError):
        Cursor.parse(str(cursor))

    options = {"network": devnet.network_path, "core": "0,1", "from_slot": from_slot}
    with start_cli("follow", "--json", "--final", **options) as process:
        lines = [json.loads(process.stdout.readline()) for _ in packages]
    assert [(line["height"], line["index"], line["report_hash"][2:]) for line in lines] == [
        (each.height, each.index, each.guarantee.report.hash.hex()) for each in packages
    ]


async def test_listing_equals_that_of_the_cli(devnet, client):
    await submit_blocks(devnet, client, [2, 2, 2], "listed")
    listed = await client.list_packages(2)
    rows = run_cli("list", network=devnet.network_path, core=2)["packages"]
    assert len(listed) == 3
    assert [(f"0x{each.guarantee.report.hash.hex()}", each.is_certified) for each in listed] == [
        (row["report_hash"], True) for row in rows
    ]
    slot = listed[-1].guarantee.report.anchor_slot
    parts = await client.list_packages(2, end_slot=slot)
    parts += await client.list_packages(2, from_slot=slot)
    assert [each.guarantee.report for each in parts] == [each.guarantee.report for each in listed]


async def test_listing_is_incomplete_or_unavailable_without_enough_validators():
    with start_devnet(validators=6, slot_ms=500, rotation_slots=6, retention_slots=10**8) as devnet:
        async with Client(devnet.network) as client:
            [report_hash] = await submit_blocks(devnet, client, [0], "ended")
            devnet.kill_validators([0])
            prefix = ["env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-f", "+365d"]
            result = devnet.run_script(LISTER_WITH_A_FAST_CLOCK, prefix=prefix)
            assert result.stdout.split() == [report_hash.hex()], result.stderr
            devnet.kill_validators([1, 2])
            with pytest.raises(UnavailableError):
                await client.list_packages(0)


async def test_cursor_expires_after_retention():
    with start_devnet(validators=6, slot_ms=250, rotation_slots=6, retention_slots=60) as devnet:
        async with Client(devnet.network) as client:
            await submit_blocks(devnet, client, [0], "expiring")
            follower = client.follow_packages(Cursor.create(devnet.network, [0]))
            await read_hashes(follower, 1)
            parameters = devnet.network.parameters
            slot = parameters.get_current_slot()
            await devnet.wait_for_slot(parameters.get_retention_end_slot(slot) + 2)
            # The ledger ends retention, and it lags behind the clock by the length of any halt.
            async with asyncio.timeout(60):
                while await asyncio.to_thread(get_first_retained_slot, devnet) <= slot + 2:
                    await asyncio.sleep(0.25)
            with pytest.raises(ExpiredCursorError) as raised:
                await read_hashes(client.follow_packages(follower.cursor), 1)
            assert raised.value.next_cursor is None


def test_invalid_cursors_are_rejected(devnet):
    cursor = Cursor.create(devnet.network, [0])
    for text in ("", "cursor", str(cursor)[:-2], "0x02" + str(cursor)[4:]):
        with pytest.raises(InvalidDataError, match="cursor is"):
            Cursor.parse(text)
    for cores, message in [([], "cores is empty"), ([3], "core is 3"), ([-1], "core is -1")]:
        with pytest.raises(ValueError, match=message):
            Cursor.create(devnet.network, cores)


def test_truncated_last_line_of_a_cursor_file_is_ignored(devnet, tmp_path):
    cursors = [Cursor.create(devnet.network, {0}, from_slot=slot) for slot in range(3)]
    (path := tmp_path / "cursor").write_text("\n".join(map(str, cursors))[:-2])
    assert Cursor.load(path) == cursors[1]
    path.write_text(f"{cursors[0]}\n", "utf-8-sig", newline="\r\n")
    assert {Cursor.load(path), pickle.loads(pickle.dumps(cursors[0]))} == {cursors[0]}
