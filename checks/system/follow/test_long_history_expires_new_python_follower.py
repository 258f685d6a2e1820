"""A new Python follower raises `ExpiredCursorError` before its first package, without a fault."""

import asyncio

from support import IS_CONTROL, require
from support.small_packages import submit_packages

RETENTION_SLOTS = 700
PACKAGE_COUNT = 70 if IS_CONTROL else 2_800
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
    start_slot = cluster.get_slot()
    asyncio.run(submit_packages(cluster, PACKAGE_COUNT))
    cluster.sleep_until(start_slot + RETENTION_SLOTS + 20)
    package_count = int(PACKAGE_COUNT * RETENTION_SLOTS / (cluster.get_slot() - start_slot))
    require(IS_CONTROL or package_count > 1_500, f"package_count is only {package_count}")

    results = [cluster.run_python(FOLLOWER_SOURCE).fields for _ in range(FOLLOWER_COUNT)]
    print(results)
    result = cluster.run_client("follow", "--core", "0,1", timeout_secs=8)
    print(f"the CLI printed {len(result.stdout.splitlines())} lines; exit status {result.status}")
    failure_count = sum(bool(result["error"]) for result in results)
    assert failure_count == 0, (
        f"with {package_count} packages, {failure_count} of {FOLLOWER_COUNT} new followers raised ExpiredCursorError before their first package"
    )
