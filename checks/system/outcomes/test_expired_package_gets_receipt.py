"""A builder is told `Expired` while two of its package's three holders run without their volumes.
They get them back, and later another validator is refilled. The package must not get a receipt.
In the control that validator restarts with its disk.
"""

import asyncio
import shutil

import coreguard

from support import IS_CONTROL, require, wait_until


async def submit_package(network, package, timeout_secs):
    """Returns the error, or None after a receipt."""
    async with coreguard.Client(network) as client:
        try:
            await client.submit_package(package, timeout_secs=timeout_secs)
        except coreguard.CoreguardError as error:
            return error


def create_expired_package(cluster):
    """Returns the package, and the validators that hold no shard of it."""
    slot, network = cluster.get_next_rotation(), coreguard.Network.load(cluster.network_path)
    holders = cluster.get_guarantors(0, slot)
    others = [node for node in cluster.nodes if node not in holders]
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    cluster.sleep_until(slot + 0.1)
    for node in others:
        node.stop()
    package = coreguard.build_package(network, key, 0, b"block 1")
    asyncio.run(submit_package(network, package, 3))
    for node in holders:
        node.stop()
    cluster.sleep_until(slot + 24)
    for node in holders[:2]:
        node.data_directory.rename(node.directory / "detached")
    for node in [*others, *holders[:2]]:
        node.start()
    cluster.sleep_slots(20)
    error = asyncio.run(submit_package(network, package, 15))
    require(isinstance(error, coreguard.ExpiredError), f"the outcome is {error!r}")
    print(repr(error))
    for node in holders[:2]:
        node.stop()
        shutil.rmtree(node.data_directory)
        (node.directory / "detached").rename(node.data_directory)
    cluster.start_nodes(holders)
    return package, others


def print_listing(cluster, label):
    cluster.sleep_slots(20)
    packages = cluster.run_client("list", "--core", 0).fields["packages"]
    values = [each["is_certified"] for each in packages]
    print(f"is_certified {label}: {values}")


def test_expired_package_gets_receipt(cluster):
    cluster.start(slot_ms=400, retention_slots=600)
    package, [refilled, *_] = create_expired_package(cluster)
    print_listing(cluster, "with all volumes")
    cluster.sleep_slots(40)
    cluster.wait_until_ready(cluster.nodes)
    is_complete = wait_until(lambda: not cluster.get_status()["incomplete_validators"], 20, 1)
    if not is_complete:
        print("status has incomplete_validators, so the refill would exceed the fault limit")
        return
    refilled.stop()
    if not IS_CONTROL:
        shutil.rmtree(refilled.data_directory)
    cluster.start_nodes([refilled])
    print_listing(cluster, "after the restart")
    result = cluster.run_client(
        "receipt", "--package", f"0x{package.hash.hex()}", "--output", "receipt", timeout_secs=15
    )
    if result.status != 0:
        print(f"receipt: exit {result.status} {result.last_error}")
        return
    contents = (cluster.directory / "receipt").read_bytes()
    receipt = coreguard.verify_receipt(coreguard.Network.load(cluster.network_path), contents)
    raise AssertionError(
        f"the expired package 0x{receipt.report.package_hash.hex()} has a valid receipt"
    )
