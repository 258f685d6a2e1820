"""Certifies small packages on two cores, at the highest admitted rate."""

import asyncio
import os

from coreguard import Client, Network, build_package, load_key


async def submit_packages(cluster, package_count):
    network = Network.load(cluster.network_path)
    key, indices = load_key(cluster.directory / "builder-0.key"), iter(range(package_count))

    async def submit_in_each_slot(client, core):
        for _ in indices:
            slot = int(cluster.get_slot())
            await client.submit_package(build_package(network, key, core, os.urandom(16)))
            await asyncio.sleep((slot + 1 - cluster.get_slot()) * cluster.slot_ms / 1000)

    async with Client(network) as client:
        await asyncio.gather(*[submit_in_each_slot(client, core) for core in [0, 0, 1, 1]])
