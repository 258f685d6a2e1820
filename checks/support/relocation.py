"""A refilled validator whose disk becomes full under load."""

import asyncio
import os
import shutil
import subprocess
import threading
from contextlib import suppress

from coreguard import Client, CoreguardError, Network, build_package, load_key

from . import IS_CONTROL, require, wait_until
from .disks import fill_disk

RETENTION_SLOTS = 200
OBSERVED_SLOTS = 150


def mount_disks(nodes):
    for node in nodes[:2]:
        node.data_directory.mkdir()
        command = ["mount", "-t", "tmpfs", "-o", "size=64m", "disk", node.data_directory]
        subprocess.run(command, check=True)


async def submit_packages(cluster, package_bytes):
    network = Network.load(cluster.network_path)
    key = load_key(cluster.directory / "builder-0.key")

    async def submit_to_core(client, core):
        while True:
            with suppress(CoreguardError):
                package = build_package(network, key, core, os.urandom(package_bytes))
                await client.submit_package(package, timeout_secs=1)
            await asyncio.sleep(0.15)

    async with Client(network) as client:
        await asyncio.gather(submit_to_core(client, 0), submit_to_core(client, 1))


def measure_sections(node):
    sizes = {}
    for path in node.data_directory.glob("sections/*"):
        with suppress(FileNotFoundError):
            sizes[path] = path.stat().st_size
    return sizes


def compute_deleted_share(sizes):
    return sum(size for path, size in sizes.items() if not path.exists()) / sum(sizes.values())


def measure_deleted_shares(cluster, package_bytes, repair_mbit):
    """Returns the share of its bytes that validator 0 deletes after a refill, and validator 1's."""
    cluster.start(
        slot_ms=200, rotation_slots=20, retention_slots=RETENTION_SLOTS, prepare_nodes=mount_disks
    )
    threading.Thread(
        target=lambda: asyncio.run(submit_packages(cluster, package_bytes)), daemon=True
    ).start()
    cluster.sleep_until(RETENTION_SLOTS + 20)
    nodes = refilled_node, peer = cluster.nodes[:2]
    refilled_node.stop()
    for path in refilled_node.data_directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    # As in a real refill, every section gets some live shards.
    refilled_node.write_config(f"repair_mbit = {repair_mbit}")
    cluster.start_nodes([refilled_node])
    is_whole = wait_until(lambda: not cluster.get_status()["incomplete_validators"], 25)
    require(is_whole, "validator 0 is not whole")

    for node in [peer] if IS_CONTROL else nodes:
        fill_disk(node)
    sizes = list(map(measure_sections, nodes))
    cluster.sleep_slots(OBSERVED_SLOTS)
    refilled_share, peer_share = map(compute_deleted_share, sizes)
    require(peer_share > 0.4, f"validator 1 deleted only {peer_share:.0%} of its bytes")
    return refilled_share, peer_share
