"""A Python follower and `follow` start with a `from_slot` in the future, and are paused until a
package of that slot has expired. Both must then fail. In the control they continue before the
expiry, and must return the package.
"""

import signal
import sys

from support import BINARY, IS_CONTROL, require, wait_until

RETENTION_SLOTS = 40
WINDOW_SLOTS = 12
FOLLOWER_SOURCE = """
import asyncio, sys
from coreguard import Client, Cursor, Network

async def print_packages():
    async with Client(Network.load("network.json")) as client:
        cursor = Cursor.create(client.network, [0], from_slot=int(sys.argv[1]))
        async for guarantee in client.follow_packages(cursor):
            print("0x" + guarantee.report.package_hash.hex())

asyncio.run(print_packages())
"""


def test_future_cursor_skips_packages(cluster):
    cluster.start(slot_ms=500, retention_slots=RETENTION_SLOTS)
    from_slot = int(cluster.get_slot()) + 30
    options = ["--network", "network.json", "--json", "--core", 0, "--from-slot", from_slot]
    commands = {
        "Python": [sys.executable, "-u", "-c", FOLLOWER_SOURCE, from_slot],
        "follow": [BINARY, "follow", *options],
    }
    processes = {
        name: cluster.spawn_process(command, cluster.directory / f"{name}.log")
        for name, command in commands.items()
    }
    cluster.sleep_until(from_slot - 8)
    for name, process in processes.items():
        require(process.poll() is None, f"{name} has exited")
        process.send_signal(signal.SIGSTOP)
    cluster.sleep_until(from_slot + 1)
    first = cluster.submit_file(cluster.create_file(1000)).fields
    if not IS_CONTROL:
        cluster.sleep_until(first["anchor_slot"] + WINDOW_SLOTS + RETENTION_SLOTS + 4)
    second = cluster.submit_file(cluster.create_file(1000)).fields

    def resume_follower(name):
        process, log_path = processes[name], cluster.directory / f"{name}.log"
        process.send_signal(signal.SIGCONT)
        wait_until(lambda: process.poll() or second["package_hash"] in log_path.read_text(), 30)
        log = log_path.read_text()
        if second["package_hash"] in log:
            return "complete" if first["package_hash"] in log else "skipped"
        require(process.poll() and not IS_CONTROL, f"{name} returned no package: {log[-300:]}")
        return log.strip().splitlines()[-1]

    results = {name: resume_follower(name) for name in processes}
    assert "skipped" not in results.values(), str(results)
