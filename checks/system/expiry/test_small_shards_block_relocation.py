"""As `test_full_disk_blocks_relocation`, with shards that contain no whole 4 KiB block. The
refilled validator 0 frees almost nothing of its full disk, while validator 1 does. In the
control the disk of validator 0 keeps its free space.
"""

import asyncio
import os
import shutil
import subprocess
import threading
from contextlib import suppress

from coreguard import Client, CoreguardError, Network, build_package, load_key

from support import IS_CONTROL, require, wait_until

RETENTION_SLOTS = 200
OBSERVED_SLOTS = 150
PACKAGE_BYTES = 3_000


def mount_disks(nodes):
    for node in nodes[:2]:
        node.data_directory.mkdir()
        command = ["mount", "-t", "tmpfs", "-o", "size=64m", "disk", node.data_directory]
        subprocess.run(command, check=True)


async def submit_packages(cluster):
    network = Network.load(cluster.network_path)
    key = load_key(cluster.directory / "builder-0.key")

    async def submit_to_core(client, core):
        while True:
            with suppress(CoreguardError):
                package = build_package(network, key, core, os.urandom(PACKAGE_BYTES))
                await client.submit_package(package, timeout_secs=1)
            await asyncio.sleep(0.15)

    async with Client(network) as client:
        await asyncio.gather(submit_to_core(client, 0), submit_to_core(client, 1))


def fill_disk(node):
    with suppress(OSError), open(node.data_directory / "other", "ab", 0) as file:
        while True:
            file.write(bytes(4096))


def measure_sections(node):
    sizes = {}
    for path in node.data_directory.glob("sections/*"):
        with suppress(FileNotFoundError):
            sizes[path] = path.stat().st_size
    return sizes


def compute_deleted_share(sizes):
    return sum(size for path, size in sizes.items() if not path.exists()) / sum(sizes.values())


def test_small_shards_block_relocation(cluster):
    cluster.start(
        slot_ms=200, rotation_slots=20, retention_slots=RETENTION_SLOTS, prepare_nodes=mount_disks
    )
    threading.Thread(target=lambda: asyncio.run(submit_packages(cluster)), daemon=True).start()
    cluster.sleep_until(RETENTION_SLOTS + 20)
    nodes = refilled_node, peer = cluster.nodes[:2]
    refilled_node.stop()
    for path in refilled_node.data_directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    # As in a real refill, every section gets some live shards.
    refilled_node.write_config("repair_mbit = 4")
    cluster.start_nodes([refilled_node])
    is_whole = wait_until(lambda: not cluster.get_status()["incomplete_validators"], 25)
    require(is_whole, "validator 0 is not whole")

    for node in [peer] if IS_CONTROL else nodes:
        fill_disk(node)
    sizes, ready_counts = list(map(measure_sections, nodes)), [0, 0]
    for _ in range(OBSERVED_SLOTS // 5):
        cluster.sleep_slots(5)
        for index, node in enumerate(nodes):
            ready_counts[index] += node.is_ready()
    refilled_share, peer_share = map(compute_deleted_share, sizes)
    require(peer_share > 0.4, f"validator 1 deleted only {peer_share:.0%} of its bytes")
    assert refilled_share >= peer_share / 2, (
        f"in {OBSERVED_SLOTS} slots validator 0 deleted {refilled_share:.0%} of its bytes, and validator 1 {peer_share:.0%}; ready in {ready_counts} of {OBSERVED_SLOTS // 5} samples"
    )
