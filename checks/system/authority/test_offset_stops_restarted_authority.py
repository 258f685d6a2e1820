"""A network keeps a time offset, and all its validators are replaced. After a restart, the
authority signs nothing, and the schedule ends. In the control, the clocks were never wrong.
"""

from support import wait_until
from support.network_offset import replace_validators, start_with_offset

READ_SOURCE = """
import asyncio, sys
from coreguard import Client, Network

async def read_package():
    async with Client(Network.load("network.json"), bootstrap_peers=sys.argv[2:]) as client:
        await client.fetch_file(await client.find_guarantee(bytes.fromhex(sys.argv[1][2:])))

asyncio.run(read_package())
"""


def test_offset_stops_restarted_authority(cluster):
    start_with_offset(cluster)
    package_hash = cluster.submit_file(cluster.create_file(1_000)).fields["package_hash"]
    peers = replace_validators(cluster, range(6))
    options = [f"--bootstrap-peer={peer}" for peer in peers]
    results = {"submit": cluster.submit_file(cluster.create_file(1_000), *options)}
    cluster.authority.terminate()
    cluster.authority.wait(30)
    cluster.start_authority()
    restart_slot = cluster.get_slot()
    results["Python's read"] = cluster.run_python(READ_SOURCE, package_hash, *peers)
    for name, result in results.items():
        print(f"{name}: exit {result.status} {result.last_error}")
    failures = [name for name, result in results.items() if result.status != 0]
    cluster.sleep_until(restart_slot + 4 * cluster.epoch_slots)
    is_ready = wait_until(cluster.nodes[0].is_ready, 20)
    print((cluster.directory / "authority.log").read_text().splitlines()[-1])
    assert is_ready and not failures, f"{is_ready=} one horizon later, and these fail: {failures}"
