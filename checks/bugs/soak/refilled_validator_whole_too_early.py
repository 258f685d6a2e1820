"""A refilled validator is called whole, although it lacks a package that it has assured."""

import asyncio
import shutil
import signal
import sys
import time
from pathlib import Path

from coreguard import Network
from coreguard.transport import Connection

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import IS_CONTROL, require, run_script, wait_until

ROUND_COUNT = 3 if IS_CONTROL else 10
CHECK_SHARDS_KIND = 232
RUN_SECS = 0.008


async def has_shard(cluster, node, package):
    network = Network.load(cluster.network_path)
    validator = network.get_record(0).roster.validators[node.number]
    position = package["anchor_slot"].to_bytes(4, "little")
    position += bytes.fromhex(package["report_hash"][2:])
    connection = await Connection.dial(network.id, validator)
    try:
        [reply] = await connection.send_request(CHECK_SHARDS_KIND, [position], 1, 2)
    finally:
        connection.disconnect()
    return reply[-1] == 1


def is_whole(node):
    names = ("unsynced_slots", "missing_shards")
    return node.is_ready() and all(node.get_metric(f"coreguard_{name}") == 0 for name in names)


def delay_replies(cluster, peers):
    """Pauses `peers` until the next slot begins, as a round trip of up to one slot would."""
    for peer in peers:
        peer.process.send_signal(signal.SIGSTOP)
    cluster.sleep_until(int(cluster.get_slot()) + 1.02)
    for peer in peers:
        peer.process.send_signal(signal.SIGCONT)
    time.sleep(RUN_SECS)


def run_scenario(cluster):
    cluster.start(slot_ms=400)
    emptied_nodes, peers = cluster.nodes[4:], [] if IS_CONTROL else cluster.nodes[:4]
    for round_index in range(ROUND_COUNT):
        packages = []
        for _ in range(10):
            cluster.sleep_until(int(cluster.get_slot()) + 1.05)
            packages.append(cluster.submit_file(cluster.create_file(1_000)).fields)
        for node in emptied_nodes:
            node.stop()
            shutil.rmtree(node.data_directory)
            node.start()
        for _ in range(8):
            delay_replies(cluster, peers)
        is_refilled = wait_until(lambda: all(map(is_whole, emptied_nodes)), 60)
        require(is_refilled, "a validator is not whole after 60 s")
        cluster.sleep_slots(2)
        incomplete = cluster.get_status("--samples", 0)["incomplete_validators"]
        for node in filter(is_whole, emptied_nodes):
            for package in packages:
                if not incomplete and not asyncio.run(has_shard(cluster, node, package)):
                    return True, (
                        f"in round {round_index}, status and the metrics call validator "
                        f"{node.number} whole at slot {cluster.get_slot():.0f}, but it lacks the "
                        f"certified package of anchor slot {package['anchor_slot']}"
                    )
    return False, f"in {ROUND_COUNT} rounds, each whole validator had every package"


run_script(run_scenario)
