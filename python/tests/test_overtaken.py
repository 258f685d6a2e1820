"""Following packages that a jump of the network's time has overtaken."""

import asyncio
from unittest.mock import AsyncMock

import pytest
from harness import start_devnet

from coreguard import Client, Cursor


async def test_packages_that_the_floors_have_overtaken_are_followed(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    with start_devnet(validators=6, slot_ms=500, rotation_slots=6, retention_slots=600) as devnet:
        async with Client(devnet.network) as client, asyncio.timeout(60):
            expected = set()
            for data in (b"first", b"second"):
                receipt = await client.submit_package(devnet.build_package(0, data))
                expected.add(receipt.report.position)
            fetch_slot = AsyncMock(return_value=10**6)
            monkeypatch.setattr("coreguard.follower.fetch_confirmed_slot", fetch_slot)
            cursor, actual = Cursor.create(devnet.network, [0]), set()
            for _ in expected:
                follower = client.follow_packages(cursor)
                actual.add((await anext(follower)).report.position)
                cursor = Cursor.parse(str(follower.cursor))
            assert actual == expected
