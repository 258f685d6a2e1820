"""A Python builder starts a process pool while its journal is open, and then closes the journal.

The workers never use coreguard. The journal must open again, in the same process and after the
builder is killed. The control starts the pool with `spawn` instead of Linux's default, `fork`.
"""

import os
import signal
import sys
from contextlib import suppress

import pytest

from support import IS_CONTROL, require

SCRIPT = """
import asyncio, multiprocessing, os, signal, sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from coreguard import ChainSubmitter, Client, Journal, Network, load_key

async def submit_block(client, kind, prepare_block):
    key = load_key("builder-0.key")
    if kind == "work":
        with Journal("journal") as journal:
            await client.submit_resumable(key, 0, await prepare_block(), journal)
    else:
        async with ChainSubmitter(client, key, 0, journal_path="journal") as chain:
            await (await chain.submit_block(await prepare_block()))

async def main(kind, start_method, mode):
    pool = ProcessPoolExecutor(1, multiprocessing.get_context(start_method))

    async def prepare_block():
        block = await asyncio.get_running_loop().run_in_executor(pool, bytes, 100)
        if mode == "crash":
            Path("worker.pid").write_text(str(multiprocessing.active_children()[0].pid))
            os.kill(os.getpid(), signal.SIGKILL)
        return block

    async with Client(Network.load("network.json")) as client:
        for _ in range(2):
            await submit_block(client, kind, prepare_block)
            print("submitted", flush=True)

if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
"""
START_METHOD = "spawn" if IS_CONTROL else "fork"


def get_command(cluster, *arguments):
    (cluster.directory / "builder.py").write_text(SCRIPT)
    return [sys.executable, "builder.py", *arguments]


@pytest.mark.parametrize("kind", ["work", "chain"])
def test_forked_worker_keeps_journal_locked(cluster, kind):
    cluster.start()
    result = cluster.run_process(get_command(cluster, kind, START_METHOD, "reopen"))
    require("submitted" in result.stdout, result.stderr)
    assert result.status == 0, result.last_error


def test_forked_worker_keeps_journal_locked_after_crash(cluster):
    cluster.start()
    command = get_command(cluster, "chain", START_METHOD, "crash")
    status = cluster.spawn_process(command, cluster.directory / "builder.log").wait(60)
    require(status == -signal.SIGKILL, f"the builder exited with {status}")
    try:
        cluster.sleep_slots(5)
        result = cluster.run_process(get_command(cluster, "chain", "spawn", "reopen"))
    finally:
        with suppress(ProcessLookupError):
            os.kill(int((cluster.directory / "worker.pid").read_text()), signal.SIGKILL)
    assert result.status == 0, result.last_error
