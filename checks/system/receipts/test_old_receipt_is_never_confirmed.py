"""A healthy network cannot verify a retained receipt once four of its six validators are replaced.

In the control, three are replaced.
"""

import signal

from support import BINARY, IS_CONTROL, require, wait_until

VERIFY_SOURCE = """
import asyncio, pathlib, sys
from coreguard import Client, Network

async def verify_file():
    async with Client(Network.load("network.json"), bootstrap_peers=[sys.argv[2]]) as client:
        await client.verify_receipt(pathlib.Path(sys.argv[1]).read_bytes())

asyncio.run(verify_file())
"""


def replace_validators(cluster, indices):
    """Stops each predecessor once it is in `replaced_may_stop`."""
    predecessors = [cluster.replace_validator(index) for index in indices]

    def check_released():
        released = str(cluster.get_status()["replaced_may_stop"])
        return all(node.address in released for node in predecessors)

    require(wait_until(check_released, 120, 1), f"not released: {cluster.get_status()}")
    for node in predecessors:
        node.stop(signal.SIGTERM)
    cluster.wait_until_ready(cluster.nodes)


def test_old_receipt_is_never_confirmed(cluster):
    cluster.start(slot_ms=500, epoch_slots=8, rotation_slots=4, horizon_epochs=2)
    replace_validators(cluster, [0])
    path = cluster.create_file(10_000)
    require(cluster.submit_file(path).status == 0, "the package has no receipt")
    receipt = f"{path}.receipt"
    require(cluster.run_client("verify", receipt).status == 0, "the new receipt does not verify")
    # Clients fetch the records of five epochs at a time.
    cluster.sleep_slots(4 * cluster.epoch_slots)
    replace_validators(cluster, range(1, 4 if IS_CONTROL else 5))

    peers = cluster.run_process([BINARY, "network", "peers", "--network", "network.json"])
    peer = peers.stdout.splitlines()[0]
    options = ["--bootstrap-peer", peer]
    result = cluster.submit_file(cluster.create_file(100), *options)
    require(result.status == 0, f"the network certifies nothing: {result.last_error}")
    results = {
        "verify": cluster.run_client("verify", receipt, *options),
        "fetch": cluster.run_client(
            "fetch", "file", "--receipt", receipt, "--output", "fetched", *options
        ),
        "Python's verify_receipt": cluster.run_python(VERIFY_SOURCE, receipt, peer),
    }
    for name, result in results.items():
        print(f"{name}: exit {result.status} {result.last_error}")
    failures = [name for name, result in results.items() if result.status != 0]
    assert not failures, f"with six ready validators, these fail for a valid receipt: {failures}"
