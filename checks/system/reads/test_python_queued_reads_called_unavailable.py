"""Python calls certified data unavailable if its concurrent reads need over 15 s together.

In the control they run one after the other.
"""

import asyncio
import os
import subprocess
import time

import coreguard

from support import IS_CONTROL

DOWNLINK_MBIT = 30
FILE_SIZE = 12_000_000
READ_COUNT = 12


def limit_downlink():
    """Limits the datagrams to ephemeral ports, which only clients have if BASE_PORT is below 32768."""
    for arguments in [
        "qdisc add dev lo root handle 1: htb default 0",
        f"class add dev lo parent 1: classid 1:1 htb rate {DOWNLINK_MBIT}mbit quantum 1500",
        f"qdisc add dev lo parent 1:1 tbf rate {DOWNLINK_MBIT}mbit burst 32k latency 100ms",
        "filter add dev lo parent 1: protocol ip u32 match ip dport 32768 0x8000 flowid 1:1",
    ]:
        subprocess.run(["tc", *arguments.split()], check=True)


async def list_errors(cluster):
    network, guarantees = coreguard.Network.load(cluster.network_path), []
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    async with coreguard.Client(network) as client:
        for _ in range(READ_COUNT):
            package = coreguard.build_package(network, key, 0, os.urandom(FILE_SIZE))
            guarantees.append((await client.submit_package(package)).guarantee)
    limit_downlink()
    semaphore, start_time = asyncio.Semaphore(1 if IS_CONTROL else READ_COUNT), time.monotonic()
    async with coreguard.Client(network) as client:

        async def fetch_file(guarantee):
            async with semaphore:
                await client.fetch_file(guarantee)

        results = await asyncio.gather(*map(fetch_file, guarantees), return_exceptions=True)
    errors = list(filter(None, results))
    print(f"{time.monotonic() - start_time:.0f} s, first error {errors[:1]}")
    return errors


def test_python_queued_reads_called_unavailable(cluster):
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    cluster.start()
    errors = asyncio.run(list_errors(cluster))
    assert not errors, f"{len(errors)} of {READ_COUNT} reads failed while all validators were up"
