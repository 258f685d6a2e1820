"""A new Python follower raises `ExpiredCursorError` before its first package, without a fault."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from support import BASE_PORT, IS_CONTROL, require, send_http_request

GATEWAY_PORT = BASE_PORT + 190
RETENTION_SLOTS = 700
WRITER_COUNT = 1 if IS_CONTROL else 4
PUT_INTERVAL_SECS = 1 if IS_CONTROL else 0
FOLLOWER_COUNT = 3
FOLLOWER_SOURCE = """
import asyncio, json, time
from coreguard import Client, Cursor, ExpiredCursorError, Network

async def fetch_first_package():
    network, start_time, error = Network.load("network.json"), time.monotonic(), None
    async with Client(network) as client:
        try:
            await anext(client.follow_packages(Cursor.create(network, cores=[0, 1])))
        except ExpiredCursorError as exception:
            error = str(exception)
    print(json.dumps({"error": error, "secs": round(time.monotonic() - start_time, 1)}))

asyncio.run(fetch_first_package())
"""


def test_long_history_expires_new_python_follower(cluster):
    cluster.start(slot_ms=100, retention_slots=RETENTION_SLOTS)
    cluster.start_gateway(GATEWAY_PORT, "--key", "builder-0.key", "--core", "0,1")
    end_slot = cluster.get_slot() + RETENTION_SLOTS + 20

    def put_inputs(_):
        put_count = 0
        while cluster.get_slot() < end_slot:
            put_count += send_http_request(GATEWAY_PORT, "/put", os.urandom(100))[0] == 200
            time.sleep(PUT_INTERVAL_SECS)
        return put_count

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        package_count = sum(executor.map(put_inputs, range(WRITER_COUNT)))
    require(IS_CONTROL or package_count > 1_500, f"package_count is only {package_count}")

    results = [cluster.run_python(FOLLOWER_SOURCE).fields for _ in range(FOLLOWER_COUNT)]
    print(results)
    result = cluster.run_client("follow", "--core", "0,1", timeout_secs=8)
    print(f"the CLI printed {len(result.stdout.splitlines())} lines; exit status {result.status}")
    failure_count = sum(bool(result["error"]) for result in results)
    assert failure_count == 0, (
        f"with {package_count} packages, {failure_count} of {FOLLOWER_COUNT} new followers raised ExpiredCursorError before their first package"
    )
