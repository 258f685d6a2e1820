"""A reader with a slow clock asks replaced validators, and cannot read from a healthy network."""

import json
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, require, wait_until

CLOCK_OFFSET_SECS = 0 if IS_CONTROL else -300
PYTHON_READER = """
import asyncio, sys, coreguard
async def main():
    async with coreguard.Client(coreguard.Network.load("network.json")) as client:
        await client.fetch_file(await client.find_guarantee(bytes.fromhex(sys.argv[1][2:])))
asyncio.run(main())
"""


def replace_and_stop(cluster, index):
    predecessor = cluster.replace_validator(index)

    def may_stop():
        status = cluster.get_status("--samples", 0)
        return predecessor.address in json.dumps(status["replaced_may_stop"])

    require(wait_until(may_stop, 60, 1), f"validator {index} is not in replaced_may_stop")
    predecessor.stop()


def test_slow_clock_asks_replaced_validators(cluster):
    cluster.start(slot_ms=300, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    package_hash = cluster.submit_file(cluster.create_file(5000)).fields["package_hash"]
    for index in range(1, 5):
        replace_and_stop(cluster, index)
    options = {"clock_offset_secs": CLOCK_OFFSET_SECS, "timeout_secs": 35}
    readers = {
        "fetch": (cluster.run_client, "fetch", "file", "--package", package_hash, "--output", "f"),
        "list": (cluster.run_client, "list", "--core", 0),
        "receipt": (cluster.run_client, "receipt", "--package", package_hash),
        "Python": (cluster.run_python, PYTHON_READER, package_hash),
    }
    with ThreadPoolExecutor(len(readers)) as executor:
        futures = {name: executor.submit(*call, **options) for name, call in readers.items()}
    failed_readers = [name for name, future in futures.items() if future.result().status != 0]
    for name in failed_readers:
        print(f"{name}: {futures[name].result().last_error}")
    assert not failed_readers, f"readers that failed on a healthy network: {failed_readers}"
