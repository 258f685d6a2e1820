"""`follow` calls a cursor expired although the halted ledger retains all packages after it.

A third of the validators are down, so the ledger halts and the schedule ends. In the control, the
schedule outlasts the outage.
"""

import json
import signal

from support import IS_CONTROL, require, require_within, wait_until
from support.load import certify_file, find_read_error

RETENTION_SLOTS = 60


def start_follower(cluster, name):
    arguments = ["follow", "--network", "network.json", "--core", 0, "--cursor", "cursor", "--json"]
    path = cluster.directory / name
    with open(path, "w") as output, open(f"{path}.log", "w") as errors:
        return cluster.open_process([cluster.binary, *arguments], stdout=output, stderr=errors)


def read_hashes(cluster, name):
    lines = (cluster.directory / name).read_text().split("\n")[:-1]
    return [json.loads(line)["package_hash"] for line in lines]


def test_halt_expires_retained_cursor(cluster):
    cluster.start(
        slot_ms=500,
        epoch_slots=10,
        rotation_slots=5,
        retention_slots=RETENTION_SLOTS,
        horizon_epochs=100 if IS_CONTROL else 2,
    )
    follower = start_follower(cluster, "first")
    certify_file(cluster)
    require_within(lambda: read_hashes(cluster, "first"), 20, "the follower prints a package")
    cluster.sleep_slots(4)
    follower.terminate()
    follower.wait()
    file = certify_file(cluster)
    cluster.sleep_slots(6)

    stopped_nodes = cluster.nodes[:2]
    for node in stopped_nodes:
        node.stop(signal.SIGTERM)
    cluster.sleep_slots(RETENTION_SLOTS + 15)
    follower = start_follower(cluster, "second")
    wait_until(lambda: follower.poll() is not None, 30)
    exit_status = follower.poll()

    cluster.start_nodes(stopped_nodes)
    read_error = find_read_error(cluster, file, is_by_hash=True)
    require(read_error is None, f"the package after the cursor is not retained: {read_error}")
    assert exit_status is None, (cluster.directory / "second.log").read_text()[-300:]
    package_hash = file.fields["package_hash"]
    assert wait_until(lambda: package_hash in read_hashes(cluster, "second"), 20)
