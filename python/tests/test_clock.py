"""A network whose time is ahead of the client's clock, as after a corrected clock error."""

import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from harness import Deployment

from coreguard import Client, Journal, Receipt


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
