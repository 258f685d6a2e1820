"""STORE-6, STORE-7, OPS-1: transient read errors during a start erase an intact, retained section.

The network is older than its retention. One validator at a time restarts while strace makes each
pread64 of one section fail with EIO, and then restarts without errors. The next one waits until the
previous one is reported whole. With --truncate the section is the last one, and otherwise an earlier
one. With --control strace injects no error.
"""

import os
import signal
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


def get_length(path):
    return len(path.read_bytes().rstrip(b"\0")) if path.exists() else None


def test_restarts():
    with Cluster(horizon_epochs=720) as cluster:
        environment = {"LD_PRELOAD": find_faketime_library(), "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        cluster.create_network(environment | {"FAKETIME": "-205000"})
        cluster.start_nodes(cluster.nodes)
        wait_until(lambda: all(map(Node.is_whole, cluster.nodes)), 90, "the validators are whole")
        package = cluster.submit_file("block").parse_json()
        cluster.sleep_until_slot(package["anchor_slot"] + 32)
        nodes, erased_count = cluster.nodes[:4], 0
        paths = [max((node.data_directory / "sections").iterdir()) for node in nodes]
        if "--truncate" not in sys.argv:
            for node in nodes:
                node.stop(signal.SIGTERM)
                cluster.start_nodes([node])
            cluster.submit_file("later").parse_json()
            time.sleep(1)
        for node, path in zip(nodes, paths):
            node.stop(signal.SIGTERM)
            original_length = get_length(path)
            node.command_prefix = ["strace", "-D", "-f", "--seccomp-bpf", "-o", os.devnull]
            node.command_prefix += ["-P", path, "-e", "pread64"]
            node.command_prefix += [] if IS_CONTROL else ["-e", "inject=pread64:error=EIO"]
            node.start()
            poll_until(lambda: node.is_ready() or node.process.poll() is not None, 10)
            time.sleep(2)
            node.stop(signal.SIGTERM)
            node.command_prefix = []
            cluster.start_nodes([node])
            is_whole = lambda: node.is_whole() and not cluster.get_status()["incomplete_validators"]
            wait_until(is_whole, 40, "the validator is whole")
            log = (node.directory / "node.log").read_text().splitlines()
            warnings = [line for line in log if "section" in line.lower() or "os error 5" in line]
            print(
                f"validator {node.index}: section length {original_length} -> {get_length(path)},",
                f"reported whole, log lines about it: {warnings[:2]}",
            )
            erased_count += (get_length(path) or 0) < original_length
        selector = ["--receipt", "block.receipt", "--from-shards"]
        is_intact, fetch = cluster.fetch_file("block", *selector, timeout_secs=130)
        print("fetch:", "intact" if is_intact else fetch.get_last_line())
        summary = (
            f"{erased_count} intact sections were erased; the package is readable: {is_intact}"
        )
        return erased_count > 0 or not is_intact, summary


run_test(test_restarts)
