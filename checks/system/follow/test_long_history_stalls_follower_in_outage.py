"""With a third of the validators down, `follow` stops after about 4,096 packages of closed slots."""

import asyncio
import json
import time

from support import BINARY, IS_CONTROL, require, wait_until
from support.small_packages import submit_packages

# The follower checks its limit every 256 slots, in which two cores admit about 1,024 packages.
PACKAGE_COUNT = 5_400
STOPPED_COUNT = 1 if IS_CONTROL else 2
TIMEOUT_SECS = 60


def test_long_history_stalls_follower_in_outage(cluster):
    cluster.start(slot_ms=100, epoch_slots=200, rotation_slots=20)
    asyncio.run(submit_packages(cluster, PACKAGE_COUNT))
    # All slots close before the outage.
    time.sleep(15)
    packages = [
        package
        for core in (0, 1)
        for package in cluster.run_client("list", "--core", core).fields["packages"]
        if package["is_certified"]
    ]
    require(len(packages) >= PACKAGE_COUNT, f"list confirms only {len(packages)} packages")
    for node in cluster.nodes[:STOPPED_COUNT]:
        node.stop()

    log_path = cluster.directory / "follow.log"
    command = [BINARY, "follow", "--network", "network.json", "--core", "0,1", "--json"]
    cluster.spawn_process(command, log_path)

    def count_followed():
        lines = log_path.read_text().split("\n")[:-1]
        return sum("package_hash" in json.loads(line) for line in lines)

    wait_until(lambda: count_followed() == len(packages), TIMEOUT_SECS, 2)
    count = count_followed()
    require(count > 4_000, f"follow printed only {count} packages, for another cause")
    assert count >= len(packages), (
        f"follow printed {count} of {len(packages)} packages within {TIMEOUT_SECS} s, with {STOPPED_COUNT} of 6 validators down"
    )
