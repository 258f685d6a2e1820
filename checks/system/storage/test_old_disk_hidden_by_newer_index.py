"""Validator 0 runs on a backup, and its old disk is then copied over the data directory. A newer
index run hides the old disk's intact shards. In the control `index` is deleted before the start.
"""

import asyncio
import shutil
import signal

from support import IS_CONTROL, require, send_http_request, wait_until
from support.shard_probe import list_unserved
from support.small_packages import submit_packages

LARGE_PACKAGE_COUNT = 12


def submit_report(cluster, byte_count):
    path = cluster.create_file(byte_count)
    require(cluster.submit_file(path).fields, "no receipt")
    path.unlink()
    return cluster.read_report(path)


def test_old_disk_hidden_by_newer_index(cluster):
    cluster.start(slot_ms=100, rotation_slots=50)
    node = cluster.nodes[0]
    backup, old_disk = node.directory / "backup", node.directory / "old"
    submit_report(cluster, 1_000)
    node.stop(signal.SIGTERM)
    shutil.copytree(node.data_directory, backup)
    cluster.start_nodes([node])
    reports = [submit_report(cluster, 6_000_000) for _ in range(LARGE_PACKAGE_COUNT)]
    require(wait_until(lambda: not list_unserved(cluster, node, reports), 30), "missing shards")

    node.stop(signal.SIGTERM)
    node.data_directory.rename(old_disk)
    backup.rename(node.data_directory)
    # The refill is still running when the old disk returns, as it would be at full load.
    node.write_config("repair_mbit = 1")
    cluster.start_nodes([node])
    while not any((node.data_directory / "index").iterdir()):
        asyncio.run(submit_packages(cluster, 200))

    node.stop(signal.SIGTERM)
    shutil.copytree(old_disk, node.data_directory, dirs_exist_ok=True)
    if IS_CONTROL:
        shutil.rmtree(node.data_directory / "index")
    # Without peers, no shard comes from a repair.
    for peer in cluster.nodes[1:]:
        peer.stop(signal.SIGTERM)
    node.start()
    require(wait_until(lambda: send_http_request(node.port, "/health")[0] == 200, 30), "no start")
    cluster.sleep_slots(150)
    unserved_count = len(list_unserved(cluster, node, reports))
    assert unserved_count == 0, f"{unserved_count} of {len(reports)} intact shards are not served"
