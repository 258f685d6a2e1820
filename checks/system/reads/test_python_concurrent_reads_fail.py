"""Concurrent reads of one Python client fail on a healthy network, and blame the validators.

In the control the same reads run 16 at a time.
"""

import asyncio
import os
import time

import coreguard

from support import IS_CONTROL

READ_COUNT = 400


async def count_failures(cluster):
    """Returns the number of failed calls of each method that has any."""
    network, failure_counts = coreguard.Network.load(cluster.network_path), {}
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    async with coreguard.Client(network) as client:
        package = coreguard.build_package(network, key, 0, os.urandom(1_000_000))
        guarantee = (await client.submit_package(package)).guarantee
    semaphore = asyncio.Semaphore(16 if IS_CONTROL else READ_COUNT)

    async def call_method(method, argument):
        async with semaphore:
            await method(argument)

    for name, argument in [
        ("collect_receipt", guarantee),
        ("fetch_file", guarantee),
        ("find_guarantee", package.hash),
    ]:
        start_time, start_cpu_time = time.monotonic(), time.process_time()
        async with coreguard.Client(network) as client:
            calls = [call_method(getattr(client, name), argument) for _ in range(READ_COUNT)]
            errors = list(filter(None, await asyncio.gather(*calls, return_exceptions=True)))
        duration, cpu_time = time.monotonic() - start_time, time.process_time() - start_cpu_time
        print(f"{name}: {duration:.0f} s, {cpu_time:.0f} s of CPU time, first error {errors[:1]}")
        failure_counts |= {name: len(errors)} if errors else {}
    return failure_counts


def test_python_concurrent_reads_fail(cluster):
    cluster.start()
    failure_counts = asyncio.run(count_failures(cluster))
    assert not failure_counts, f"failures of {READ_COUNT} calls: {failure_counts}"
