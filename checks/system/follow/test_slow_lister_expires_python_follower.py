"""One validator that lists invented reports of an expiring slot ends new Python followers."""

import asyncio
import time

import coreguard

from blackbox.wire import encode_int
from support import IS_CONTROL, require
from support.liar import LISTING_PAGE_LENGTH, build_invented_page, run_liar

FOLLOWER_COUNT = 6
TIMEOUT_SECS = 90
BYTES_PER_SEC = 5000
REPLY_SIZE = 16_000_000


async def answer_listing(liar, stream, request):
    first_slot = int.from_bytes(request[:4], "little")
    return [build_invented_page(request, first_slot, LISTING_PAGE_LENGTH - 1)]


async def answer_lookup(liar, stream, request):
    if IS_CONTROL:
        return [b"\1"] * (len(request) // 33)
    stream.write_messages([], False, encode_int(REPLY_SIZE, 4))
    for _ in range(10):
        stream.write_messages([], False, bytes(BYTES_PER_SEC))
        await asyncio.sleep(1)
    return []


async def run_followers(cluster):
    """Returns the first package, or the error, of each follower."""

    async def wait_for_package(index):
        await asyncio.sleep(index)
        network, start_time = coreguard.Network.load(cluster.network_path), time.monotonic()
        async with coreguard.Client(network) as client:
            follower = client.follow_packages(coreguard.Cursor.create(network, cores=[0]))
            try:
                return await asyncio.wait_for(anext(follower), TIMEOUT_SECS)
            finally:
                print(f"follower {index} took {time.monotonic() - start_time:.0f} s")

    tasks = map(wait_for_package, range(FOLLOWER_COUNT))
    return await asyncio.gather(*tasks, return_exceptions=True)


def test_slow_lister_expires_python_follower(cluster):
    cluster.start(retention_slots=600, age_secs=900)
    cluster.submit_file(cluster.create_file(1000)).require_success()
    with run_liar(cluster, cluster.nodes[5], {205: answer_lookup, 208: answer_listing}) as liar:
        results = asyncio.run(run_followers(cluster))
        require(liar.request_counts[208], "no follower asked the mock")
    errors = [each for each in results if isinstance(each, Exception)]
    assert not errors, f"{len(errors)} of {FOLLOWER_COUNT} new followers failed: {errors[:1]}"
