"""A follower is stopped until its next packages are deleted, and four of six validators restart
without `state/running-time`. The resumed follower must fail or wait, and not skip those packages.
With --control the validators keep that file.

With --upgrade BINARY no file is lost, and all validators are upgraded at once from that binary.
Its control resumes the follower 30 slots after the upgrade."""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
import harness
from harness import BINARY, IS_CONTROL, require, run_script

IS_UPGRADE = "--upgrade" in sys.argv
FOLLOW_ARGUMENTS = ["follow", "--core", 0, "--cursor", "cursor"]
PYTHON_FOLLOWER = """
import asyncio, sys
from coreguard import Client, Cursor, Network
async def main():
    async with Client(Network.load("network.json")) as client:
        async for guarantee in client.follow_packages(Cursor.parse(sys.argv[1])):
            print("0x" + guarantee.report.package_hash.hex())
asyncio.run(main())
"""


def submit_packages(cluster, slot_count):
    hashes, end_slot = [], cluster.get_slot() + slot_count
    while cluster.get_slot() < end_slot:
        hashes.append(cluster.submit_file(cluster.create_file(1_000)).fields["package_hash"])
        cluster.sleep_slots(2)
    return hashes


def run_scenario(cluster):
    if IS_UPGRADE:
        harness.BINARY = sys.argv[sys.argv.index("--upgrade") + 1]
    cluster.start(slot_ms=500, retention_slots=80, epoch_slots=40)
    first_hash = submit_packages(cluster, 1)[0]
    result = cluster.run_client(*FOLLOW_ARGUMENTS, timeout_secs=20)
    require(first_hash in result.stdout, "the follower did not print the first package")
    cursor = (cluster.directory / "cursor").read_text().split()[-1]
    hashes = submit_packages(cluster, 125)
    for node in cluster.nodes:
        node.stop()
    if not IS_UPGRADE and not IS_CONTROL:
        for node in cluster.nodes[:4]:
            (node.data_directory / "state/running-time").unlink()
    harness.BINARY = BINARY
    for node in cluster.nodes:
        node.start()
    cluster.sleep_slots(0 if IS_UPGRADE and not IS_CONTROL else 30)
    with ThreadPoolExecutor() as pool:
        futures = {
            "CLI": pool.submit(cluster.run_client, *FOLLOW_ARGUMENTS, timeout_secs=12),
            "Python": pool.submit(cluster.run_python, PYTHON_FOLLOWER, cursor, timeout_secs=12),
        }
    skipped_counts = {}
    for name, future in futures.items():
        result = future.result()
        indices = [index for index, each in enumerate(hashes) if each in result.stdout]
        skipped_counts[name] = max(indices, default=-1) + 1 - len(indices)
        print(f"{name}: exit {result.status}, {len(indices)} packages, {result.last_error}")
    return any(skipped_counts.values()), f"skipped packages: {skipped_counts}"


run_script(run_scenario)
