"""One validator with a slow downlink makes live followers return an importer before its exporter.

The builder sends each importer after it has the exporter's receipt. In the control no link is
limited.
"""

import asyncio
import json
import os
import subprocess
import sys
import time

import coreguard

from support import BINARY, IS_CONTROL, require

DOWNLINK_MBIT = 20
EXPORTER_SIZE = 4_000_000
PAIR_COUNT = 30
PYTHON_FOLLOWER = """
import asyncio, json, coreguard
async def main():
    network = coreguard.Network.load("network.json")
    async with coreguard.Client(network) as client:
        async for each in client.follow_packages(coreguard.Cursor.create(network, [0, 1])):
            print(json.dumps({"package_hash": "0x" + each.report.package_hash.hex()}), flush=True)
asyncio.run(main())
"""


def limit_downlink(port):
    for arguments in [
        "qdisc add dev lo root handle 1: htb default 0",
        f"class add dev lo parent 1: classid 1:1 htb rate {DOWNLINK_MBIT}mbit quantum 1500",
        f"qdisc add dev lo parent 1:1 tbf rate {DOWNLINK_MBIT}mbit burst 32k latency 20ms",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
    ]:
        subprocess.run(["tc", *arguments.split()], check=True)


async def submit_pairs(cluster):
    network = coreguard.Network.load(cluster.network_path)
    key, pairs = coreguard.load_key(cluster.directory / "builder-0.key"), []
    async with coreguard.Client(network) as client:

        async def submit_block(core, size, slot, imports):
            package = coreguard.build_package(
                network, key, core, os.urandom(size), imports=imports, anchor_slot=slot
            )
            return (await client.submit_package(package, report_check=False)).report.package_hash

        for index in range(PAIR_COUNT):
            await asyncio.sleep(cluster.slot_ms / 1000)
            slot = int(cluster.get_slot())
            exporter = await submit_block(0, EXPORTER_SIZE, slot, [])
            importer = await submit_block(index % 2, 100, slot, [(exporter, 0, True)])
            pairs.append((exporter, importer))
    return [[f"0x{each.hex()}" for each in pair] for pair in pairs]


def test_slow_lister_reorders_followers(cluster):
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    cluster.start(slot_ms=3000)
    if not IS_CONTROL:
        limit_downlink(cluster.nodes[0].port)
    commands = {
        "follow": [BINARY, "follow", "--network", "network.json", "--core", "0,1", "--json"],
        **{f"python-{index}": [sys.executable, "-c", PYTHON_FOLLOWER] for index in range(5)},
    }
    for name, command in commands.items():
        cluster.spawn_process(command, cluster.directory / f"{name}.log")
    pairs, counts = asyncio.run(submit_pairs(cluster)), {}
    time.sleep(8)
    for name in commands:
        lines = (cluster.directory / f"{name}.log").read_text().splitlines()
        order = [json.loads(line)["package_hash"] for line in lines if '"package_hash"' in line]
        require(len(order) == 2 * PAIR_COUNT, f"{name} returned {len(order)} packages")
        flags = [order.index(second) < order.index(first) for first, second in pairs]
        print(f"{name}: {sum(flags[::2])} on the exporter's core, {sum(flags[1::2])} on another")
        counts[name] = sum(flags)
    assert not any(counts.values()), f"of {PAIR_COUNT} importers, these came first: {counts}"
