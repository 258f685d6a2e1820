"""Concurrent lookups of one client fail on a healthy network, long before their timeout of 90 s.

In the control, the same lookups run 100 at a time.
"""

import asyncio
import time

import coreguard

from support import IS_CONTROL, builders

PACKAGE_COUNT, LOOKUP_COUNT = 100, 10_000


async def list_lookup_errors(cluster):
    key = builders.load_builder_key(cluster)
    semaphore = asyncio.Semaphore(100 if IS_CONTROL else LOOKUP_COUNT)
    async with builders.create_client(cluster) as client:
        packages = [
            coreguard.build_package(client.network, key, 0, index.to_bytes(8))
            for index in range(PACKAGE_COUNT)
        ]
        await asyncio.gather(*map(client.submit_package, packages))

        async def find_package(index):
            async with semaphore:
                await client.find_guarantee(packages[index % PACKAGE_COUNT].hash)

        start_time = time.monotonic()
        results = await asyncio.gather(
            *map(find_package, range(LOOKUP_COUNT)), return_exceptions=True
        )
        print(f"the lookups took {time.monotonic() - start_time:.0f} s")
        return list(filter(None, results))


def test_concurrent_lookups_blame_the_network(cluster):
    cluster.start()
    errors = asyncio.run(list_lookup_errors(cluster))
    assert not errors, f"{len(errors)} of {LOOKUP_COUNT} lookups failed: {errors[0]!r}"
