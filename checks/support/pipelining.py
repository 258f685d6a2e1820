"""Sends an importer while its exporter's shards are still in transfer."""

import asyncio
import json
import os
import subprocess

import coreguard

from . import BINARY, IS_CONTROL

FOLLOW_COMMAND = [BINARY, "follow", "--network", "network.json", "--core", "0", "--json"]


def start_cluster(cluster, validator_count, uplink_mbit):
    cluster.start(validator_count=validator_count, slot_ms=6_000)
    commands = ["qdisc add dev lo root handle 1: htb default 0"]
    for index, node in enumerate(cluster.nodes, 1):
        rate, match = f"rate {uplink_mbit}mbit", f"match ip sport {node.port} 0xffff"
        commands += [
            f"class add dev lo parent 1: classid 1:{index} htb {rate} quantum 1500",
            f"qdisc add dev lo parent 1:{index} tbf {rate} burst 128k latency 20ms",
            f"filter add dev lo parent 1: protocol ip u32 {match} flowid 1:{index}",
        ]
    for command in commands:
        subprocess.run(["tc", *command.split()], check=True)


async def submit_pair(cluster, report_check=False):
    """Submits 12 MB, and an importer with the same anchor once that is guaranteed. In the control,
    the importer waits for the receipt. Returns both hashes, and the importer's error or None."""
    network = coreguard.Network.load(cluster.network_path)
    key, slot = coreguard.load_key(cluster.directory / "builder-0.key"), int(cluster.get_slot()) + 1
    exporter = coreguard.build_package(network, key, 0, os.urandom(12_000_000), anchor_slot=slot)
    imports = [coreguard.Import(exporter.hash, 0, is_by_package=True)]
    importer = coreguard.build_package(network, key, 0, b"next", imports=imports, anchor_slot=slot)
    cluster.sleep_until(slot)
    async with coreguard.Client(network) as client:
        guaranteed, importer_error = asyncio.Event(), None
        submission = asyncio.create_task(
            client.submit_package(exporter, on_guarantee=lambda _: guaranteed.set())
        )
        await asyncio.wait_for(submission if IS_CONTROL else guaranteed.wait(), 90)
        try:
            await client.submit_package(importer, report_check=report_check)
        except coreguard.OutcomeUnknownError as error:
            importer_error = error
        await submission
    return f"0x{exporter.hash.hex()}", f"0x{importer.hash.hex()}", importer_error


def read_packages(path):
    lines = path.read_text().split("\n")[:-1]
    return [json.loads(line) for line in lines if '"package_hash"' in line]
