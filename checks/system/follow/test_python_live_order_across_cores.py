"""A distant Python follower returns an importer before its exporter of another core.

The builder sends each importer after it has the exporter's receipt.
"""

import asyncio
import json
import os
import subprocess
import sys
import time

import coreguard

from support import BINARY, IS_CONTROL, require

FOLLOWER_GROUP_ID = 4242
ROUND_TRIP_MS = 150
PAIR_COUNT = 25
PYTHON_FOLLOWER = """
import asyncio, json, coreguard
async def main():
    network = coreguard.Network.load("network.json")
    async with coreguard.Client(network) as client:
        async for each in client.follow_packages(coreguard.Cursor.create(network, [0, 1, 2])):
            print(json.dumps({"package_hash": "0x" + each.report.package_hash.hex()}), flush=True)
asyncio.run(main())
"""


PROXY = """
import asyncio, socket, sys
delay_ms, *ports = map(int, sys.argv[1:])
loop = asyncio.new_event_loop()
def open_socket(port, forward):
    udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp.bind(("127.0.0.1", port))
    loop.add_reader(udp, lambda: forward(*udp.recvfrom(65536)))
    return udp
def serve_port(port):
    upstreams = {}
    def forward(data, client):
        if client not in upstreams:
            upstreams[client] = open_socket(0, lambda reply, _: front.sendto(reply, client))
        loop.call_later(delay_ms / 1000, upstreams[client].sendto, data, ("127.0.0.1", port))
    front = open_socket(port + 100, forward)
for port in ports:
    serve_port(port)
loop.run_forever()
"""


def delay_followers(cluster):
    """Redirects the followers' datagrams through a proxy that delays them."""
    ports, delay_ms = [node.port for node in cluster.nodes], 0 if IS_CONTROL else ROUND_TRIP_MS
    command = [sys.executable, "-c", PROXY, delay_ms, *ports]
    cluster.spawn_process(command, cluster.directory / "proxy.log")
    rules = "table ip delay { chain output {\ntype nat hook output priority -100;\n"
    for port in ports:
        rules += f"meta skgid {FOLLOWER_GROUP_ID} udp dport {port} dnat to 127.0.0.1:{port + 100}\n"
    subprocess.run(["nft", "-f", "-"], input=rules + "}\n}\n", text=True, check=True)


async def submit_pairs(cluster):
    network = coreguard.Network.load(cluster.network_path)
    key, pairs = coreguard.load_key(cluster.directory / "builder-0.key"), []
    async with coreguard.Client(network) as client:

        async def submit_block(core, slot, imports):
            package = coreguard.build_package(
                network, key, core, os.urandom(100), imports=imports, anchor_slot=slot
            )
            return (await client.submit_package(package, report_check=False)).report.package_hash

        for _ in range(PAIR_COUNT):
            await asyncio.sleep(cluster.slot_ms / 1000)
            slot = int(cluster.get_slot())
            exporter = await submit_block(0, slot, [])
            pairs.append((exporter, await submit_block(2, slot, [(exporter, 0, True)])))
    return [[f"0x{each.hex()}" for each in pair] for pair in pairs]


def test_python_live_order_across_cores(cluster):
    cluster.start(validator_count=9, slot_ms=2000)
    delay_followers(cluster)
    commands = {
        "follow": [BINARY, "follow", "--network", "network.json", "--core", "0,1,2", "--json"],
        "python": [sys.executable, "-c", PYTHON_FOLLOWER],
    }
    for name, command in commands.items():
        prefix = ["setpriv", "--regid", FOLLOWER_GROUP_ID, "--keep-groups"]
        cluster.spawn_process([*prefix, *command], cluster.directory / f"{name}.log")
    pairs, counts = asyncio.run(submit_pairs(cluster)), {}
    time.sleep(8)
    for name in commands:
        lines = (cluster.directory / f"{name}.log").read_text().splitlines()
        order = [json.loads(line)["package_hash"] for line in lines if '"package_hash"' in line]
        require(len(order) == 2 * PAIR_COUNT, f"{name} returned {len(order)} packages")
        counts[name] = sum(order.index(second) < order.index(first) for first, second in pairs)
    assert not any(counts.values()), f"of {PAIR_COUNT} importers, these came first: {counts}"
