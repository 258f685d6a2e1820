"""A refilled validator is called whole, although it lacks a package that it has assured."""

import asyncio
import shutil
import signal
import time

from coreguard_7ca1b54f.transport import Connection

from support import IS_CONTROL, require, wait_until
from support.cluster import Node

ROUND_COUNT = 3 if IS_CONTROL else 10
CHECK_SHARDS_KIND = 232
RUN_SECS = 0.008


async def has_shard(cluster, node, package):
    network = cluster.load_network()
    validator = network.get_record(0).roster.validators[node.number]
    position = package["anchor_slot"].to_bytes(4, "little")
    position += bytes.fromhex(package["report_hash"][2:])
    connection = await Connection.dial(network.id, validator)
    try:
        [reply] = await connection.send_request(CHECK_SHARDS_KIND, [position], 1, 2)
    finally:
        connection.disconnect()
    return reply[-1] == 1


def delay_replies(cluster, peers):
    """Pauses `peers` until the next slot begins, as a round trip of up to one slot would."""
    for peer in peers:
        peer.process.send_signal(signal.SIGSTOP)
    cluster.sleep_until(int(cluster.get_slot()) + 1.02)
    for peer in peers:
        peer.process.send_signal(signal.SIGCONT)
    time.sleep(RUN_SECS)


def test_refilled_validator_whole_too_early(cluster):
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
        is_refilled = wait_until(lambda: all(map(Node.is_whole, emptied_nodes)), 60)
        require(is_refilled, "a validator is not whole after 60 s")
        cluster.sleep_slots(2)
        incomplete = cluster.get_status("--samples", 0)["incomplete_validators"]
        for node in filter(Node.is_whole, emptied_nodes):
            for package in packages:
                if not incomplete and not asyncio.run(has_shard(cluster, node, package)):
                    raise AssertionError(
                        f"in round {round_index}, status and the metrics call validator {node.number} whole at slot {cluster.get_slot():.0f}, but it lacks the certified package of anchor slot {package['anchor_slot']}"
                    )
    print(f"in {ROUND_COUNT} rounds, each whole validator had every package")
