"""A Python read must succeed when all validators are up and hold their shards.

A client has read a package. The validators are then killed and restarted one at a time, and the
same client reads again. In the control, no validator is restarted.
"""

import asyncio
import os

from coreguard import Client, Network, UnavailableError, build_package, load_key

from support import IS_CONTROL, require

ROUND_COUNT = 3


async def run_scenario(cluster):
    network, key = Network.load(cluster.network_path), load_key(cluster.directory / "builder-0.key")
    async with Client(network) as client:
        data, failure_count = os.urandom(100_000), 0
        guarantee = (await client.submit_package(build_package(network, key, 0, data))).guarantee
        package_hash = f"0x{guarantee.report.package_hash.hex()}"
        for _ in range(ROUND_COUNT):
            await client.list_packages(0)
            require(await client.fetch_file(guarantee) == data, "the first read is wrong")
            for node in [] if IS_CONTROL else cluster.nodes:
                node.stop()
                await asyncio.to_thread(cluster.start_nodes, [node])
            result = await asyncio.to_thread(
                cluster.run_client,
                "fetch",
                "file",
                "--package",
                package_hash,
                "--output",
                cluster.directory / "copy",
            )
            require(result.status == 0, f"the CLI cannot read the package: {result.last_error}")
            try:
                require(await client.fetch_file(guarantee) == data, "the second read is wrong")
                print("CLI: ok; Python: ok")
            except UnavailableError as error:
                failure_count += 1
                print(f"CLI: ok; Python: UnavailableError: {str(error)[:260]}")
        assert failure_count == 0, (
            f"{failure_count} of {ROUND_COUNT} reads failed with all validators ready"
        )


def test_python_read_fails_after_restarts(cluster):
    cluster.start()
    asyncio.run(run_scenario(cluster))
