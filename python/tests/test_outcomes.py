"""What a builder is told after a crash, a refusal or the end of the signing window."""

import asyncio
import signal
import subprocess
import sys
import time
from dataclasses import replace
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from harness import Deployment, assert_idle_until, start_devnet

from coreguard import (
    Client,
    ClockError,
    Cursor,
    ExpiredError,
    Import,
    InvalidDataError,
    Journal,
    OutcomeUnknownError,
    Reason,
    Receipt,
    RefusedError,
    RejectedError,
    build_package,
)
from coreguard.journal import JournalEntry
from coreguard.peers import Peers
from coreguard.report import Position
from coreguard.seals import ClosedSlots, fetch_closed_slots, get_settled_slot

CRASHING_BUILDER = """
import asyncio, os, signal, sys
from coreguard import Client, Journal, Network, load_key

async def submit_block(network_path, key_path, journal_path):
    async with Client(Network.load(network_path)) as client:
        await client.submit_resumable(
            load_key(key_path), 0, b"block", Journal(journal_path),
            on_guarantee=lambda _: os.kill(os.getpid(), signal.SIGKILL),
        )

asyncio.run(submit_block(*sys.argv[1:]))
"""


@pytest.fixture(scope="module")
def rotating_devnet():
    """A network whose signing window lasts 4 s."""
    with start_devnet(validators=6, slot_ms=500, rotation_slots=6) as deployment:
        yield deployment


def get_cause_reason(error):
    assert isinstance(error.cause, RefusedError), error
    return error.cause.reason


async def test_killed_builder_resumes_inside_and_after_the_signing_window(
    rotating_devnet, tmp_path
):
    devnet, path = rotating_devnet, tmp_path / "journal"
    command = [sys.executable, "-c", CRASHING_BUILDER, devnet.network_path, devnet.key_path, path]
    assert subprocess.run(command, timeout=60).returncode == -signal.SIGKILL
    with Journal(path) as journal:
        [entry] = journal.entries
        window = devnet.network.parameters.get_signing_window(entry.anchor_slot)
        for slot in (window.start + 1, window.stop + 1):
            await devnet.wait_for_slot(slot)
            async with Client(devnet.network) as client:
                receipt = await client.submit_resumable(devnet.key, 0, b"block", journal)
            result = devnet.verify_with_cli(receipt, b"block")
            assert result["package_hash"] == f"0x{entry.package_hash.hex()}"
        assert journal.entries == [entry]
        journal.remove_file()
    assert not path.exists()


async def test_expiry_needs_a_quorum_of_seals_and_permits_a_new_anchor(rotating_devnet, tmp_path):
    devnet = rotating_devnet
    package = devnet.build_package(0, b"unsent", anchor_slot=0)
    await devnet.wait_for_slot(get_settled_slot(devnet.network.parameters, 0))
    with Journal(tmp_path / "journal") as journal:
        journal.append_entry(JournalEntry(0, 0, package.hash))
        # The other four validators are one short of a quorum.
        async with (
            devnet.mock_validators([0, 1], {214: []}) as (network, _),
            Client(network) as client,
        ):
            with pytest.raises(OutcomeUnknownError):
                await client.submit_resumable(devnet.key, 0, b"unsent", journal, timeout_secs=1.5)
        assert len(journal.entries) == 1

        async with Client(devnet.network) as client:
            with pytest.raises(ExpiredError):
                await client.submit_package(package)
            receipt = await client.submit_resumable(devnet.key, 0, b"unsent", journal)
        hashes = [entry.package_hash for entry in journal.entries]
        assert hashes == [package.hash, receipt.report.package_hash]


async def test_iterator_of_imports_is_refused_unread(rotating_devnet, tmp_path):
    devnet, imports = rotating_devnet, iter([(bytes(32), 0)])
    async with Client(devnet.network) as client:
        submit = partial(client.submit_resumable, devnet.key, 0, b"importer", timeout_secs=5)
        with Journal(tmp_path / "journal") as journal:
            with pytest.raises(TypeError, match="not an iterator"):
                await submit(journal, imports=imports)  # type: ignore[arg-type]
            assert (journal.entries, list(imports)) == ([], [(bytes(32), 0)])


async def test_rate_limit_is_named_as_the_cause(rotating_devnet):
    packages = [rotating_devnet.build_package(1, bytes([index])) for index in range(60)]
    async with Client(rotating_devnet.network) as client:
        submissions = (client.submit_package(package, timeout_secs=5) for package in packages)
        results = await asyncio.gather(*submissions, return_exceptions=True)
    errors = [result for result in results if not isinstance(result, Receipt)]
    assert {type(error) for error in errors} == {OutcomeUnknownError}
    assert any("RATE_LIMITED" in str(error) for error in errors)
    assert not any("STALE_ANCHOR" in str(error) for error in errors)


async def test_wrong_local_clock_is_named_as_the_cause(devnet, client, monkeypatch):
    clock = SimpleNamespace(time_ns=lambda: time.time_ns() + 60 * 10**9)
    monkeypatch.setattr("coreguard.network.time", clock)
    with pytest.raises(OutcomeUnknownError) as raised:
        await client.submit_package(devnet.build_package(0, b"early"), timeout_secs=2)
    assert isinstance(raised.value.cause, ClockError)
    assert 58_000 <= raised.value.cause.offset_ms <= 60_000


async def test_unknown_import_is_named_as_the_cause(devnet, client):
    package = devnet.build_package(2, b"", imports=[(bytes(range(32)), 0)])
    with pytest.raises(OutcomeUnknownError) as raised:
        await client.submit_package(package)
    assert get_cause_reason(raised.value) == Reason.UNKNOWN_ROOT


async def test_false_refusals_do_not_reject_a_package(devnet, published_package, receipt):
    replies = {200: [bytes([3, Reason.UNAUTHORIZED, 0, 0, 0, 0])], 206: [], 209: []}
    async with (
        devnet.mock_validators(devnet.get_guarantor_indices(1)[:2], replies) as (network, kinds),
        Client(network) as client,
    ):
        assert (await client.submit_package(published_package)).report == receipt.report
        assert kinds.count(200) == 2
        async with Client(network) as other_client:
            with pytest.raises(OutcomeUnknownError) as raised:
                await other_client.submit_package(devnet.build_package(1, b"valid"))
    assert get_cause_reason(raised.value) == Reason.UNAUTHORIZED


async def test_defects_that_the_client_can_verify_are_rejected(devnet, client):
    package = devnet.build_package(0, b"data")
    other_network = replace(devnet.network, id=bytes(32))
    parents = [Import(bytes([index]) * 32, 0, is_by_package=True) for index in range(9)]
    cases = [
        (Reason.MALFORMED, replace(package, encoding=package.encoding[:-1])),
        (Reason.UNAUTHORIZED, replace(package, encoding=b"\1" + package.encoding[1:])),
        (Reason.UNAUTHORIZED, build_package(devnet.network, Ed25519PrivateKey.generate(), 0, b"")),
        (Reason.WRONG_NETWORK, build_package(other_network, devnet.key, 0, b"")),
        (Reason.OVERSIZE, devnet.build_package(0, b"", imports=[(bytes(32), 0)] * 3073)),
        (Reason.OVERSIZE, devnet.build_package(0, bytes(4200), imports=[(bytes(32), 0)] * 3072)),
        (Reason.OVERSIZE, devnet.build_package(0, b"", imports=parents)),
    ]
    for expected, invalid_package in cases:
        with pytest.raises(RejectedError) as raised:
            await client.submit_package(invalid_package)
        assert raised.value.reason == expected


async def test_journal_of_other_data_is_refused(devnet, client, receipt, tmp_path):
    report = receipt.report
    with Journal(tmp_path / "journal") as journal:
        journal.append_entry(JournalEntry(report.core, report.anchor_slot, report.package_hash))
        with pytest.raises(ValueError, match="another network, key, data or imports"):
            await client.submit_resumable(devnet.key, report.core, b"other", journal)


def test_journal_is_exclusive(tmp_path):
    with Journal(tmp_path / "journal"), pytest.raises(BlockingIOError, match="in use"):
        Journal(tmp_path / "journal")


def test_journal_continues_after_a_write_that_was_truncated(tmp_path):
    path = tmp_path / "journal"
    entries = [JournalEntry(0, slot, bytes([slot]) * 32) for slot in range(3)]
    with Journal(path) as journal:
        journal.append_entry(entries[0])
        first_size = path.stat().st_size
        journal.append_entry(entries[1])
    contents = path.read_bytes()
    for size in (5, first_size - 1, first_size, len(contents) - 1):
        path.write_bytes(contents[:size])
        with Journal(path) as journal:
            journal.append_entry(entries[2])
        with Journal(path) as journal:
            assert journal.entries == (entries[::2] if size >= first_size else entries[2:])


@pytest.mark.parametrize("contents", [b"block", b"a\nb\n", b"coreguard-journal 1\n0 1 0x12\n"])
def test_other_file_is_not_used_as_a_journal(tmp_path, contents):
    (path := tmp_path / "file").write_bytes(contents)
    with pytest.raises(InvalidDataError, match="not a journal"):
        Journal(path)
    assert path.read_bytes() == contents


async def test_receipt_is_found_if_the_current_guarantors_never_had_the_package(
    devnet: Deployment, receipt: Receipt
) -> None:
    core = receipt.report.core
    async with (
        devnet.mock_validators(devnet.get_guarantor_indices(core)[:2], {}) as (network, _),
        Client(network) as client,
    ):
        # As after a rotation, no guarantor sends a status.
        with pytest.MonkeyPatch.context() as patch:
            mocks = set(network.records[0].roster.validators)
            mocks -= set(devnet.network.records[0].roster.validators)
            patch.setattr(client._peers, "fetch_guarantors", AsyncMock(return_value=list(mocks)))
            found = await client.wait_for_receipt(
                receipt.report.package_hash, core, timeout_secs=30
            )
    assert found.report == receipt.report


async def test_follower_has_an_abandoned_report_excluded(monkeypatch: pytest.MonkeyPatch) -> None:
    abandoned, outcome_slots = Position(1, b"\1" * 32), []

    async def list_until_withdrawn(peers: Peers, cores: set[int], slots: range) -> ClosedSlots:
        """Validators list a report without shards until a request for its slot alone."""
        closed = await fetch_closed_slots(peers, cores, slots)
        if slots == range(1, 2):
            outcome_slots.append(peers.network.parameters.get_current_slot())
            return closed
        return replace(closed, positions=closed.positions | {abandoned}) if 1 in slots else closed

    monkeypatch.setattr("coreguard.follower.fetch_closed_slots", list_until_withdrawn)
    with start_devnet(validators=6, slot_ms=250, rotation_slots=6, retention_slots=160) as devnet:
        cursor = Cursor.create(devnet.network, [0]).advance_boundary(2).mark_undecided(abandoned)
        async with Client(devnet.network) as client:
            await assert_idle_until(client.follow_packages(cursor), lambda each: not each.undecided)
    assert min(outcome_slots) >= get_settled_slot(devnet.network.parameters, 1) + 160 // 8
