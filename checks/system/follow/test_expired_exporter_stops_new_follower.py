"""A new follower from slot 0 must not fail because a package imports from an expired one.

There is no fault. The child is submitted three slots before its parent's retention ends, and the
follower starts four slots after that end. The control's child has no import.
"""

import asyncio
import os

import coreguard

from support import IS_CONTROL, builders, require


async def submit_package(client, key, imports=()):
    package = coreguard.build_package(client.network, key, 0, os.urandom(100), imports=imports)
    return (await client.submit_package(package)).report


async def follow_core(cluster, timeout_secs):
    """Returns the package hashes and the error that a new follower gives within `timeout_secs`."""
    package_hashes = []
    async with builders.create_client(cluster) as client:
        try:
            async with asyncio.timeout(timeout_secs):
                cursor = coreguard.Cursor.create(client.network, [0])
                async for guarantee in client.follow_packages(cursor):
                    package_hashes.append(guarantee.report.package_hash)
        except TimeoutError:
            return package_hashes, None
        except coreguard.CoreguardError as error:
            return package_hashes, error


async def test_expired_exporter_stops_new_follower(cluster):
    cluster.start(retention_slots=16, rotation_slots=5)
    key = builders.load_builder_key(cluster)
    async with builders.create_client(cluster) as client:
        parent = await submit_package(client, key)
        expiry_slot = parent.anchor_slot + 8 + 16
        await asyncio.sleep(cluster.get_delay_until(expiry_slot - 3))
        imports = [] if IS_CONTROL else [coreguard.Import(parent.package_hash, 0, True)]
        child = await submit_package(client, key, imports)
    await asyncio.sleep(cluster.get_delay_until(expiry_slot + 4))
    first_slot = cluster.get_status("--samples", 0)["first_retained_slot"]
    require(first_slot > parent.anchor_slot, f"the parent is retained: {first_slot=}")
    package_hashes, error = await follow_core(cluster, 12)
    names = {parent.package_hash: "parent", child.package_hash: "child"}
    result = [names[each] for each in package_hashes], error
    assert result == (["child"], None), f"the follower gives {result}"
