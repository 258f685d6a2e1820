"""Cancellation, callbacks, threads and the end of a process."""

import asyncio
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from coreguard import Client, Cursor, Journal, UnavailableError

EXITING_READER = """
async def read_forever(client):
    while True:
        await client.list_packages(0)

async def start_reads():
    client = Client(network)
    tasks = [asyncio.create_task(read_forever(client)) for _ in range(4)]
    await client.list_packages(0)

asyncio.new_event_loop().run_until_complete(start_reads())
"""
FORKING_BUILDER = """
Client(network)
if os.fork() == 0:
    Client(network)
os.wait()
"""


async def test_cancelled_follower_loses_no_package(devnet, client):
    packages = [devnet.build_package(2, bytes([index])) for index in range(3)]
    await asyncio.gather(*map(client.submit_package, packages))
    follower, hashes = client.follow_packages(Cursor.create(devnet.network, [2])), []
    async with asyncio.timeout(60):
        while len(hashes) < len(packages):
            cursor, task = follower.cursor, asyncio.ensure_future(anext(follower))
            await asyncio.sleep(0)
            # The event loop is blocked, so the Rust future ends before the task is cancelled.
            time.sleep(1)
            if task.cancel():
                await asyncio.wait([task])
                assert follower.cursor == cursor
                task = anext(follower)
            hashes.append((await task).report.package_hash)
    assert sorted(hashes) == sorted(package.hash for package in packages)


async def test_cancelled_submission_frees_its_journal_and_resumes(devnet, client, tmp_path):
    def cancel_task(_):
        raise asyncio.CancelledError

    with Journal(tmp_path / "journal") as journal:
        submission = client.submit_resumable(devnet.key, 0, b"a", journal, on_guarantee=cancel_task)
        with pytest.raises(asyncio.CancelledError):
            await asyncio.create_task(submission)
    with Journal(tmp_path / "journal") as journal:
        receipt = await client.submit_resumable(devnet.key, 0, b"a", journal)
        assert [each.package_hash for each in journal.entries] == [receipt.report.package_hash]


async def test_exception_of_a_callback_ends_the_submission(devnet, client):
    with pytest.raises(ZeroDivisionError):
        await client.submit_package(devnet.build_package(0, b"b"), on_guarantee=lambda _: 1 / 0)


async def test_closing_the_client_ends_its_follower(devnet):
    async with Client(devnet.network) as client:
        follower = client.follow_packages(Cursor.create(devnet.network, [0], builder=bytes(32)))
        task = asyncio.ensure_future(anext(follower))
        await asyncio.sleep(0)
    with pytest.raises(UnavailableError, match="closed"):
        await task


def test_one_client_serves_the_event_loops_of_several_threads(devnet, receipt, published_data):
    client = Client(devnet.network)
    with ThreadPoolExecutor(4) as pool:
        files = pool.map(lambda _: asyncio.run(client.fetch_file(receipt.guarantee)), range(8))
        assert list(files) == [published_data] * 8


def test_process_exits_while_calls_are_running(devnet):
    assert [devnet.run_script(EXITING_READER).returncode for _ in range(10)] == [0] * 10


def test_client_in_a_fork_is_an_error(devnet):
    assert "use the start method 'spawn'" in devnet.run_script(FORKING_BUILDER).stderr


def test_stubs_match_the_module(tmp_path):
    command = [sys.executable, "-m", "mypy.stubtest", "coreguard._native"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout
