"""A validator that starts without entries of closed slots says it is whole.

The network is 400,000 slots old, which is within the default retention of 403,200. One validator at
a time is restored from a backup that was copied while it ran, in alphabetical order: `sections`
before the package, and `state` 16 s later. The next restore waits until `status` and /metrics call
the previous validator whole. With `is_section_deleted` a section file is lost instead. In the
control each validator restarts on an empty directory, which loses more data.
"""

import shutil
import time

import pytest

from support import IS_CONTROL, require_within, wait_until
from support.cluster import Node

RESTORED_COUNT = 4


def copy_entries(node, names):
    backup_directory = node.directory / "backup"
    backup_directory.mkdir(exist_ok=True)
    for name in names:
        source, target = node.data_directory / name, backup_directory / name
        if source.is_dir():
            shutil.copytree(source, target, ignore=shutil.ignore_patterns("*~"))
        else:
            shutil.copy(source, target)


def replace_directory(node, is_section_deleted):
    if is_section_deleted and not IS_CONTROL:
        max((node.data_directory / "sections").iterdir()).unlink()
        return
    shutil.rmtree(node.data_directory)
    if not IS_CONTROL:
        (node.directory / "backup").rename(node.data_directory)


@pytest.mark.parametrize("is_section_deleted", [False, True])
def test_lost_entries_reported_whole(cluster, is_section_deleted):
    cluster.create_network(slot_ms=500, rotation_slots=6, horizon_epochs=700, age_secs=200_000)
    cluster.start_nodes(cluster.nodes)
    require_within(
        lambda: all(map(Node.has_no_backlog, cluster.nodes)), 90, "the validators are whole"
    )
    restored_nodes = cluster.nodes[:RESTORED_COUNT]
    cluster.publish_file("first").require_success()
    for node in restored_nodes:
        copy_entries(node, ["identity", "index", "logs", "sections"])
    package = cluster.publish_file("block").fields
    cluster.sleep_until(package["anchor_slot"] + 32)
    for node in restored_nodes:
        copy_entries(node, ["signing", "state"])

    for node in restored_nodes:
        node.stop()
        replace_directory(node, is_section_deleted)
        cluster.start_nodes([node])
        time.sleep(10)

        def is_whole():
            return node.has_no_backlog() and not cluster.get_status()["incomplete_validators"]

        if not wait_until(is_whole, 30):
            print(f"validator {node.number} reports that it is incomplete")
            return
        status, metrics = (
            cluster.get_status(),
            node.get_metrics("unsynced_slots", "missing_shards", "restored_bytes_total"),
        )
        print(
            f"validator {node.number}: incomplete_validators={status['incomplete_validators']}",
            metrics,
        )
    selector = ["--receipt", "block.receipt", "--from-shards"]
    is_intact, fetch = cluster.fetch_file("block", *selector, timeout_secs=130)
    print("fetch:", "intact" if is_intact else fetch.last_error)
    if is_intact:
        print("the package survived the restores")
        return
    raise AssertionError("a certified package is lost, although every validator was reported whole")
