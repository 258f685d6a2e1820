"""Four of six validators are down for 50 slots, and return. A follower that starts later, on the
healthy network, must keep running and return the retained packages. In the control none stops.
"""

from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL

PYTHON_FOLLOWER = """
import asyncio
from coreguard import Client, Cursor, Network
async def main():
    network = Network.load("network.json")
    async with Client(network) as client:
        async for guarantee in client.follow_packages(Cursor.create(network, [0])):
            print("0x" + guarantee.report.package_hash.hex())
asyncio.run(main())
"""


def submit_until(cluster, end_slot):
    """Returns the hash of the last package."""
    while True:
        package_hash = cluster.submit_file(cluster.create_file(1_000)).fields["package_hash"]
        cluster.sleep_slots(2)
        if cluster.get_slot() >= end_slot:
            return package_hash


def test_new_follower_fails_after_outage(cluster):
    cluster.start(slot_ms=500, retention_slots=80, epoch_slots=40)
    submit_until(cluster, 60)
    stopped_nodes = [] if IS_CONTROL else cluster.nodes[2:]
    for node in stopped_nodes:
        node.stop()
    cluster.sleep_slots(50)
    cluster.start_nodes(stopped_nodes)
    cluster.wait_until_ready(cluster.nodes)
    last_hash = submit_until(cluster, 165)
    with ThreadPoolExecutor() as pool:
        futures = {
            "CLI": pool.submit(cluster.run_client, "follow", "--core", 0, timeout_secs=20),
            "Python": pool.submit(cluster.run_python, PYTHON_FOLLOWER, timeout_secs=20),
        }
    failed_names = []
    for name, future in futures.items():
        result = future.result()
        package_count = len(result.stdout.splitlines())
        print(f"{name}: exit {result.status}, {package_count} lines, {result.last_error}")
        if result.status is not None or last_hash not in result.stdout:
            failed_names.append(name)
    assert not failed_names, f"failed followers: {failed_names}"
