"""A follower is stopped until its next packages are deleted, and four of six validators restart
without `ledger/`. The resumed follower must fail or wait, and not skip those
packages. In the control the validators keep it.

With `is_upgrade` no file is lost, and all validators are upgraded at once from 5c6e8ca. Its control
resumes the follower 30 slots after the upgrade.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support import BINARY, IS_CONTROL, get_release_binary, require
from support.disks import remove_ledger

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


@pytest.mark.parametrize("is_upgrade", [False, True])
def test_expired_cursor_skips_packages(cluster, is_upgrade):
    if is_upgrade:
        cluster.binary = get_release_binary("5c6e8ca")
    cluster.start(slot_ms=500, retention_slots=80, epoch_slots=40)
    first_hash = submit_packages(cluster, 1)[0]
    result = cluster.run_client(*FOLLOW_ARGUMENTS, timeout_secs=20)
    require(first_hash in result.stdout, "the follower did not print the first package")
    cursor = (cluster.directory / "cursor").read_text().split()[-1]
    hashes = submit_packages(cluster, 125)
    for node in cluster.nodes:
        node.stop()
    if not is_upgrade and not IS_CONTROL:
        for node in cluster.nodes[:4]:
            remove_ledger(node)
    cluster.binary = BINARY
    for node in cluster.nodes:
        node.start()
    cluster.sleep_slots(0 if is_upgrade and not IS_CONTROL else 30)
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
    assert not any(skipped_counts.values()), f"skipped packages: {skipped_counts}"
