"""`follow --cursor F | consumer` repeats a pipe of packages after SIGTERM during a backlog."""

import asyncio
import json
import os
import subprocess
import time

import coreguard

from support import BINARY, IS_CONTROL, require

# The control's lines fit into the pipe.
PACKAGE_COUNT = 30 if IS_CONTROL else 130
SECS_PER_PACKAGE = 0.2
LINE_COUNT_AT_SIGTERM = 5


async def submit_packages(cluster):
    network = coreguard.Network.load(cluster.network_path)
    key = coreguard.load_key(cluster.directory / "builder-0.key")

    async def submit_to_core(core):
        for _ in range(PACKAGE_COUNT // 2):
            await client.submit_package(coreguard.build_package(network, key, core, os.urandom(99)))

    async with coreguard.Client(network) as client:
        await asyncio.gather(submit_to_core(0), submit_to_core(1))


def run_pipeline(cluster, secs_per_package, should_stop):
    """Applies every line up to the end of the pipe, and returns the hashes and the exit status."""
    arguments = ["--network", "network.json", "--core", "0,1", "--cursor", "cursor", "--json"]
    process = subprocess.Popen(
        ["timeout", "--preserve-status", "--foreground", "60", BINARY, "follow", *arguments],
        cwd=cluster.directory,
        stdout=subprocess.PIPE,
        bufsize=0,
    )
    cluster.processes.append(process)
    hashes = []
    # The stream is unbuffered, so each call takes exactly one line from the pipe.
    while line := process.stdout.readline():
        hashes.append(json.loads(line)["package_hash"])
        if should_stop(hashes):
            process.terminate()
        time.sleep(secs_per_package)
    return hashes, process.wait()


def test_follow_ignores_sigterm_in_backlog(cluster):
    cluster.start(slot_ms=500)
    asyncio.run(submit_packages(cluster))
    # The slots close meanwhile, so that a line with its cursor has under 4,096 bytes.
    cluster.sleep_slots(30)
    first, status = run_pipeline(
        cluster, SECS_PER_PACKAGE, lambda hashes: len(hashes) == LINE_COUNT_AT_SIGTERM
    )
    last_hash = cluster.submit_file(cluster.create_file(99)).fields["package_hash"]
    second, _ = run_pipeline(cluster, 0, lambda hashes: hashes[-1] == last_hash)
    require(len({*first, *second}) == PACKAGE_COUNT + 1, "the two runs missed packages")
    repeat_count = len(set(first) & set(second))
    assert not repeat_count and not status, (
        f"the first run exited with {status}, and the second repeated {repeat_count} of its {len(first)} packages; the reader took a line every {SECS_PER_PACKAGE} s"
    )
