"""OPS-2, MON-6, STORE-6: a validator that starts without entries of closed slots says it is whole.

The network is 400,000 slots old, which is within the default retention of 403,200. One validator at
a time is restored from a backup that was copied while it ran, in alphabetical order: `sections`
before the package, and `state` 16 s later. The next restore waits until `status` and /metrics call
the previous validator whole. With --delete-section a section file is lost instead.
With --control each validator restarts on an empty directory, which loses more data.
"""

import shutil
import sys
import time

from harness import (
    IS_CONTROL,
    Cluster,
    Node,
    find_faketime_library,
    poll_until,
    run_test,
    wait_until,
)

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


def replace_directory(node):
    if "--delete-section" in sys.argv and not IS_CONTROL:
        max((node.data_directory / "sections").iterdir()).unlink()
        return
    shutil.rmtree(node.data_directory)
    if not IS_CONTROL:
        (node.directory / "backup").rename(node.data_directory)


def test_restores():
    with Cluster(horizon_epochs=700) as cluster:
        environment = {"LD_PRELOAD": find_faketime_library(), "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        cluster.create_network(environment | {"FAKETIME": "-200000"})
        cluster.start_nodes(cluster.nodes)
        wait_until(lambda: all(map(Node.is_whole, cluster.nodes)), 90, "the validators are whole")
        restored_nodes = cluster.nodes[:RESTORED_COUNT]
        cluster.submit_file("first").parse_json()
        for node in restored_nodes:
            copy_entries(node, ["identity", "index", "logs", "sections"])
        package = cluster.submit_file("block").parse_json()
        cluster.sleep_until_slot(package["anchor_slot"] + 32)
        for node in restored_nodes:
            copy_entries(node, ["signing", "state"])

        for node in restored_nodes:
            node.stop()
            replace_directory(node)
            cluster.start_nodes([node])
            time.sleep(10)
            is_whole = lambda: node.is_whole() and not cluster.get_status()["incomplete_validators"]
            if not poll_until(is_whole, 30):
                return False, f"validator {node.index} reports that it is incomplete"
            status, metrics = cluster.get_status(), node.get_metrics()
            print(
                f"validator {node.index}: incomplete_validators={status['incomplete_validators']}",
                *(
                    f"{name}={metrics[name]:.0f}"
                    for name in ["unsynced_slots", "missing_shards", "restored_bytes_total"]
                ),
            )
        selector = ["--receipt", "block.receipt", "--from-shards"]
        is_intact, fetch = cluster.fetch_file("block", *selector, timeout_secs=130)
        print("fetch:", "intact" if is_intact else fetch.get_last_line())
        if is_intact:
            return False, "the package survived the restores"
        return True, "a certified package is lost, although every validator was reported whole"


run_test(test_restores)
