"""What a builder is told after a crash, a refusal or the end of the signing window."""

import asyncio
import signal
from dataclasses import replace
from functools import partial

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from harness import start_devnet

from coreguard import (
    Client,
    ExpiredError,
    Import,
    InvalidDataError,
    Journal,
    OutcomeUnknownError,
    Reason,
    RefusedError,
    RejectedError,
    build_package,
)

CRASHING_BUILDER = """
import signal

async def submit_block():
    async with Client(network) as client:
        await client.submit_resumable(
            key, 0, b"block", Journal(sys.argv[1]),
            on_guarantee=lambda _: os.kill(os.getpid(), signal.SIGKILL),
        )

asyncio.run(submit_block())
"""
BUILDER_WITH_A_WRONG_CLOCK = """
async def submit_block():
    async with Client(network) as client:
        print(await client.sync_clock())
        try:
            package = build_package(network, key, 0, b"wrong clock")
            print((await client.submit_package(package, timeout_secs=10)).report.anchor_slot)
        except OutcomeUnknownError as error:
            print(type(error.cause).__name__, error.cause.offset_ms)

asyncio.run(submit_block())
"""


@pytest.fixture(scope="module")
def rotating_devnet():
    """A network whose signing window lasts 4 s."""
    with start_devnet(validators=6, slot_ms=500, rotation_slots=6) as deployment:
        yield deployment


def write_journal(path, package, anchor_slot):
    path.write_text(f"coreguard-journal 1\n{package.core} {anchor_slot} 0x{package.hash.hex()}\n")
    return Journal(path)


async def test_killed_builder_resumes_inside_and_after_the_signing_window(
    rotating_devnet, tmp_path
):
    devnet, path = rotating_devnet, tmp_path / "journal"
    assert devnet.run_script(CRASHING_BUILDER, path).returncode == -signal.SIGKILL
    with Journal(path) as journal:
        [entry] = journal.entries
        for slot in (entry.anchor_slot + 1, entry.anchor_slot + 9):
            await devnet.wait_for_slot(slot)
            async with Client(devnet.network) as client:
                receipt = await client.submit_resumable(devnet.key, 0, b"block", journal)
            result = devnet.verify_with_cli(receipt, b"block")
            assert result["package_hash"] == f"0x{entry.package_hash.hex()}"
        assert journal.entries == [entry]
        journal.remove_file()
    assert not path.exists()


async def test_expired_package_permits_a_new_anchor(rotating_devnet, tmp_path):
    devnet = rotating_devnet
    package = devnet.build_package(0, b"unsent", anchor_slot=0)
    await devnet.wait_for_slot(9)
    async with Client(devnet.network) as client:
        with pytest.raises(ExpiredError):
            await client.submit_package(package)
        with write_journal(tmp_path / "journal", package, 0) as journal:
            receipt = await client.submit_resumable(devnet.key, 0, b"unsent", journal)
            hashes = [entry.package_hash for entry in journal.entries]
    assert hashes == [package.hash, receipt.report.package_hash]


async def test_concurrent_calls_with_one_journal_sign_one_package(devnet, client, tmp_path):
    with Journal(tmp_path / "journal") as journal:
        calls = (client.submit_resumable(devnet.key, core, b"once", journal) for core in (0, 1))
        first, second = await asyncio.gather(*calls)
        assert (first.report, len(journal.entries)) == (second.report, 1)


async def test_iterator_of_imports_is_refused_unread(rotating_devnet, tmp_path):
    devnet, imports = rotating_devnet, iter([(bytes(32), 0)])
    async with Client(devnet.network) as client:
        submit = partial(client.submit_resumable, devnet.key, 0, b"importer", timeout_secs=5)
        with Journal(tmp_path / "journal") as journal:
            with pytest.raises(TypeError, match="not an iterator"):
                await submit(journal, imports=imports)
            assert (journal.entries, list(imports)) == ([], [(bytes(32), 0)])


def run_builder_with_offset(devnet, offset):
    prefix = ["env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-f", offset]
    result = devnet.run_script(BUILDER_WITH_A_WRONG_CLOCK, prefix=prefix)
    assert result.returncode == 0, result.stderr
    return result.stdout.split()


def test_fast_clock_is_named_as_the_cause(devnet):
    _, name, offset_ms = run_builder_with_offset(devnet, "+60")
    assert name == "ClockError"
    assert 50_000 <= int(offset_ms) <= 70_000


async def test_package_is_anchored_by_the_synced_clock(devnet):
    await devnet.wait_for_slot(3)
    has_moved, anchor_slot = run_builder_with_offset(devnet, "-4h")
    assert has_moved == "True"
    assert int(anchor_slot) >= 2


async def test_unknown_import_is_named_as_the_cause(devnet, client):
    package = devnet.build_package(2, b"", imports=[(bytes(range(32)), 0)])
    with pytest.raises(OutcomeUnknownError) as raised:
        await client.submit_package(package)
    assert isinstance(raised.value.cause, RefusedError)
    assert raised.value.cause.reason is Reason.UNKNOWN_ROOT


async def test_defects_that_the_client_can_verify_are_rejected(
    devnet, rotating_devnet, client, receipt
):
    package, report = devnet.build_package(0, b"data"), receipt.report
    by_package = Import(report.package_hash, 131, is_by_package=True)
    cases = [
        (Reason.MALFORMED, replace(package, encoding=package.encoding[:-1])),
        (Reason.UNAUTHORIZED, replace(package, encoding=b"\1" + package.encoding[1:])),
        (Reason.UNAUTHORIZED, build_package(devnet.network, Ed25519PrivateKey.generate(), 0, b"")),
        (Reason.WRONG_NETWORK, rotating_devnet.build_package(0, b"", anchor_slot=0)),
        (Reason.INDEX_OUT_OF_RANGE, devnet.build_package(1, b"", imports=[by_package])),
        (
            Reason.INDEX_OUT_OF_RANGE,
            devnet.build_package(2, b"", imports=[(report.segments_root, 131)]),
        ),
    ]
    for expected, invalid_package in cases:
        with pytest.raises(RejectedError) as raised:
            await client.submit_package(invalid_package)
        assert (raised.value.reason, raised.value.is_permanent) == (expected, True)


async def test_journal_of_other_data_is_refused(devnet, client, tmp_path):
    package = devnet.build_package(0, b"data", anchor_slot=0)
    with (
        write_journal(tmp_path / "journal", package, 0) as journal,
        pytest.raises(ValueError, match="belongs to other work"),
    ):
        await client.submit_resumable(devnet.key, 0, b"other", journal)


def test_journal_is_exclusive_until_it_is_closed(tmp_path):
    with Journal(tmp_path / "journal") as journal, pytest.raises(BlockingIOError, match="locked"):
        Journal(tmp_path / "journal")
    assert Journal(journal.path).entries == []


def test_device_is_not_used_as_a_journal():
    with pytest.raises(InvalidDataError, match="not a regular file"):
        Journal("/dev/null")


@pytest.mark.parametrize("contents", [b"block", b"a\nb\n", b"coreguard-journal 1\n0 1 0x12\n"])
def test_other_file_is_not_used_as_a_journal(tmp_path, contents):
    (path := tmp_path / "file").write_bytes(contents)
    with pytest.raises(InvalidDataError, match="not a submission journal"):
        Journal(path)
    assert path.read_bytes() == contents
