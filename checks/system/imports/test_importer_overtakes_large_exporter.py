"""Live followers return an importer before its exporter of the same slot, without any fault."""

import asyncio
import sys

from support import require, wait_until
from support.pipelining import FOLLOW_COMMAND, read_packages, start_cluster, submit_pair

PAIR_COUNT = 4
PYTHON_FOLLOWER = """
import asyncio, json, coreguard

async def print_packages():
    network = coreguard.Network.load("network.json")
    async with coreguard.Client(network) as client:
        async for guarantee in client.follow_packages(coreguard.Cursor.create(network, [0])):
            print(json.dumps({"package_hash": f"0x{guarantee.report.package_hash.hex()}"}))

asyncio.run(print_packages())
"""


def test_importer_overtakes_large_exporter(cluster):
    def read_hashes(name):
        return [each["package_hash"] for each in read_packages(cluster.directory / name)]

    start_cluster(cluster, validator_count=6, uplink_mbit=100)
    commands = {"CLI": FOLLOW_COMMAND, "Python": [sys.executable, "-u", "-c", PYTHON_FOLLOWER]}
    for name, command in commands.items():
        cluster.spawn_process(command, cluster.directory / name)
    pairs = [asyncio.run(submit_pair(cluster))[:2] for _ in range(PAIR_COUNT)]
    is_complete = wait_until(
        lambda: all(len(read_hashes(name)) == 2 * PAIR_COUNT for name in commands), 40
    )
    require(is_complete, "a follower did not return every package")
    counts = {}
    for name in commands:
        hashes = read_hashes(name)
        counts[name] = sum(hashes.index(first) > hashes.index(second) for first, second in pairs)
    assert not any(counts.values()), f"importers before their exporters, of {PAIR_COUNT}: {counts}"
