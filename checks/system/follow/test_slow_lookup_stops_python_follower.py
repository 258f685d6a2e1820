"""One validator that sends a lookup's reply slowly stops a Python follower."""

import asyncio

import coreguard

from blackbox.wire import encode_int
from support import IS_CONTROL, require
from support.liar import build_invented_page, run_liar

FOLLOWER_COUNT = 4
TIMEOUT_SECS = 75
BYTES_PER_SEC = 5000
REPLY_SIZE = 16_000_000


def test_slow_lookup_stops_python_follower(cluster):
    cluster.start()

    async def answer_listing(liar, stream, request):
        return [build_invented_page(request, int.from_bytes(request[:4], "little"), 256)]

    async def answer_lookup(liar, stream, request):
        if IS_CONTROL:
            return [b"\1"] * (len(request) // 33)
        stream.write_messages([], False, encode_int(REPLY_SIZE, 4))
        for _ in range(REPLY_SIZE // BYTES_PER_SEC):
            stream.write_messages([], False, bytes(BYTES_PER_SEC))
            await asyncio.sleep(1)
        return []

    async def wait_for_package():
        network = coreguard.Network.load(cluster.network_path)
        async with coreguard.Client(network) as client:
            return await anext(client.follow_packages(coreguard.Cursor.create(network, cores=[0])))

    async def count_stalled_followers():
        tasks = [asyncio.create_task(wait_for_package()) for _ in range(FOLLOWER_COUNT)]
        await asyncio.sleep(8)
        (await asyncio.to_thread(cluster.submit_file, cluster.create_file(1000))).require_success()
        done, pending = await asyncio.wait(tasks, timeout=TIMEOUT_SECS)
        for task in done:
            task.result()
        return len(pending)

    with run_liar(cluster, cluster.nodes[5], {205: answer_lookup, 208: answer_listing}) as liar:
        stalled_count = asyncio.run(count_stalled_followers())
        require(liar.request_counts[208], "no follower asked the mock")
    assert not stalled_count, (
        f"{stalled_count} of {FOLLOWER_COUNT} followers lack a package {TIMEOUT_SECS} s after its receipt; the mock got {liar.request_counts[205]} lookups"
    )
