"""The disks of three validators are full while a parent is deleted, and have room again afterwards.
Its certified, retained importer then gets no verdict from `audit`, and no receipt from a
repeated submission. In the control the disks never fill.
"""

import asyncio
import subprocess

from coreguard import Client, CoreguardError, Import, Network, build_package, load_key

from support import IS_CONTROL, require, wait_until
from support.disks import fill_disk

RETENTION_SLOTS = 120
FULL_DISK_COUNT = 3


def mount_disks(nodes):
    for node in nodes[:FULL_DISK_COUNT]:
        node.data_directory.mkdir()
        command = ["mount", "-t", "tmpfs", "-o", "size=16m", "disk", node.data_directory]
        subprocess.run(command, check=True)


async def submit_package(network, package):
    """Returns the error, or None after a receipt."""
    async with Client(network) as client:
        try:
            await client.submit_package(package, timeout_secs=8)
        except CoreguardError as error:
            return repr(error)


def test_full_disks_lose_expired_roots(cluster):
    cluster.start(slot_ms=300, retention_slots=RETENTION_SLOTS, prepare_nodes=mount_disks)
    nodes = cluster.nodes[:FULL_DISK_COUNT]
    parent = cluster.submit_file(cluster.create_file(2_000_000), core=1).fields
    cluster.sleep_until(parent["retention_end_slot"] - 25)
    network = Network.load(cluster.network_path)
    key = load_key(cluster.directory / "builder-0.key")
    imports = [Import(bytes.fromhex(parent["package_hash"][2:]), 0, is_by_package=True)]
    package = build_package(network, key, 1, b"block", imports=imports)
    require(not asyncio.run(submit_package(network, package)), "the first submission failed")

    def is_parent_deleted():
        for node in [] if IS_CONTROL else nodes:
            if (node.data_directory / "sections/00000001").exists():
                fill_disk(node)
        return not any(cluster.directory.glob("validator-*/data/sections/00000001"))

    require(wait_until(is_parent_deleted, 20, 0.05), "the parent was not deleted")
    cluster.sleep_slots(5)
    for node in nodes:
        (node.data_directory / "other").unlink(missing_ok=True)
    cluster.wait_until_ready(cluster.nodes)
    cluster.sleep_slots(10)

    file_count = len(list(cluster.directory.glob("validator-*/data/state/expired-roots-*[!~]")))
    audit = cluster.run_client("audit", "--package", f"0x{package.hash.hex()}")
    error = asyncio.run(submit_package(network, package))
    cluster.run_client("receipt", "--package", f"0x{package.hash.hex()}").require_success()
    print(audit.stdout.strip()[-400:], audit.last_error)
    assert audit.status == 0 and not error, (
        f"{file_count} validators have the root; audit exits with {audit.status}; the repeated submission gives {error or 'a receipt'}"
    )
