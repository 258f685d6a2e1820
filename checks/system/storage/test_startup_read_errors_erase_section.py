"""Transient read errors during a start erase an intact, retained section.

The network is older than its retention. One validator at a time restarts while strace makes each
pread64 of one section fail with EIO, and then restarts without errors. The next one waits until the
previous one is reported whole. With `is_last_section` the section is the last one, and otherwise an
earlier one. In the control strace injects no error.
"""

import os
import signal
import time

import pytest

from support import IS_CONTROL, require_within, wait_until
from support.cluster import Node


def get_length(path):
    return len(path.read_bytes().rstrip(b"\0")) if path.exists() else None


@pytest.mark.parametrize("is_last_section", [False, True])
def test_startup_read_errors_erase_section(cluster, is_last_section):
    cluster.create_network(slot_ms=500, rotation_slots=6, horizon_epochs=720, age_secs=205_000)
    cluster.start_nodes(cluster.nodes)
    require_within(
        lambda: all(map(Node.has_no_backlog, cluster.nodes)), 90, "the validators are whole"
    )
    package = cluster.publish_file("block").fields
    cluster.sleep_until(package["anchor_slot"] + 32)
    nodes, erased_count = cluster.nodes[:4], 0
    paths = [max((node.data_directory / "sections").iterdir()) for node in nodes]
    if not is_last_section:
        for node in nodes:
            node.stop(signal.SIGTERM)
            cluster.start_nodes([node])
        cluster.publish_file("later").require_success()
        time.sleep(1)
    for node, path in zip(nodes, paths, strict=False):
        node.stop(signal.SIGTERM)
        original_length = get_length(path)
        node.command_prefix = ["strace", "-D", "-f", "--seccomp-bpf", "-o", os.devnull]
        node.command_prefix += ["-P", path, "-e", "pread64"]
        node.command_prefix += [] if IS_CONTROL else ["-e", "inject=pread64:error=EIO"]
        node.start()
        wait_until(lambda: node.is_ready() or node.process.poll() is not None, 10)
        time.sleep(2)
        node.stop(signal.SIGTERM)
        node.command_prefix = []
        cluster.start_nodes([node])

        def is_whole():
            return node.has_no_backlog() and not cluster.get_status()["incomplete_validators"]

        require_within(is_whole, 40, "the validator is whole")
        log = node.read_log().splitlines()
        warnings = [line for line in log if "section" in line.lower() or "os error 5" in line]
        print(
            f"validator {node.number}: section length {original_length} -> {get_length(path)},",
            f"reported whole, log lines about it: {warnings[:2]}",
        )
        erased_count += (get_length(path) or 0) < original_length
    selector = ["--receipt", "block.receipt", "--from-shards"]
    is_intact, fetch = cluster.fetch_file("block", *selector, timeout_secs=130)
    print("fetch:", "intact" if is_intact else fetch.last_error)
    summary = f"{erased_count} intact sections were erased; the package is readable: {is_intact}"
    assert erased_count == 0 and is_intact, summary
