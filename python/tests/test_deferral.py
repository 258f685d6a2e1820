"""Followers of importers that are certified while their exporters are only guaranteed."""

import asyncio
from collections.abc import Callable
from unittest.mock import Mock

import pytest
from harness import Deployment

from coreguard import Client, Cursor, Import, UnavailableError, build_package
from coreguard.listing import HolderCount, Listing, count_holders
from coreguard.peers import Peers
from coreguard.report import Position, Report


@pytest.mark.parametrize("is_listed", [True, False])
@pytest.mark.parametrize("is_by_package", [True, False])
@pytest.mark.parametrize("is_scattered", [True, False])
async def test_importer_waits_until_its_exporter_is_certified_or_its_slot_is_settled(
    devnet: Deployment,
    client: Client,
    monkeypatch: pytest.MonkeyPatch,
    is_listed: bool,
    is_by_package: bool,
    is_scattered: bool,
) -> None:
    slot = devnet.network.parameters.get_current_slot() + 1

    async def submit_block(anchor_slot: int, name: str, imports: list[Import]) -> Report:
        await devnet.wait_for_slot(anchor_slot)
        data = f"{name} {slot}".encode()
        package = build_package(
            devnet.network, devnet.key, 0, data, imports=imports, anchor_slot=anchor_slot
        )
        return (await client.submit_package(package)).report

    exporter = await submit_block(slot, "exporter", [])
    source = exporter.package_hash if is_by_package else exporter.segments_root
    importer = await submit_block(slot, "importer", [Import(source, 0, is_by_package)])
    descendant = await submit_block(slot + 1, "descendant", [Import(importer.segments_root, 0)])
    unrelated = await submit_block(slot + 2, "unrelated", [])
    uncertified = {exporter.position}

    async def count_scattered(
        peers: Peers, positions: list[Position], **options: bool
    ) -> dict[Position, HolderCount]:
        counts = await count_holders(peers, positions, **options)
        return counts | dict.fromkeys(uncertified & counts.keys(), HolderCount(2, 2))

    def create_listing(
        peers: Peers, cores: list[int], is_new: Callable[[Position], bool], **options: bool
    ) -> Listing:
        return Listing(
            peers, cores, lambda p: is_new(p) and (is_listed or p not in uncertified), **options
        )

    get_settled_slot = Mock(return_value=1 << 32)
    monkeypatch.setattr("coreguard.deferral.get_settled_slot", get_settled_slot)
    monkeypatch.setattr(
        "coreguard.follower.fetch_closed_slots",
        Mock(side_effect=UnavailableError("no slot closes")),
    )
    monkeypatch.setattr("coreguard.follower.count_holders", count_scattered)
    monkeypatch.setattr("coreguard.follower.Listing", create_listing)
    # A slow machine must not make the guarantors count as silent.
    monkeypatch.setattr("coreguard.deferral._GROUP_TIMEOUT_SECS", 30)
    follower = client.follow_packages(Cursor.create(devnet.network, [0], from_slot=slot))
    async with asyncio.timeout(60):
        assert (await anext(follower)).report == unrelated
        # The current pass may continue, but it has already passed the importer's slot.
        if is_scattered:
            uncertified.clear()
            assert (await anext(follower)).report == exporter
        else:
            get_settled_slot.return_value = 0
        assert [(await anext(follower)).report for _ in range(2)] == [importer, descendant]
