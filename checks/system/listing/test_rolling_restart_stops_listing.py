"""A rolling restart stops listings, because `/ready` is 200 before a validator is synced.

The validators store 16,000 packages. `strace` then delays each read of an index file by 120 ms, so
that one pass over the index takes over 20 s, as with a long history. They restart in the batches of
`status --groups`, each once `/ready` is 200 on the previous one. A listing of the newest slots must
succeed after three batches. The control also waits until `unsynced_slots` is 0.
"""

import os
import signal
import time

from support import IS_CONTROL, package_load, require, require_within

PACKAGE_COUNT, READ_DELAY_MS, RESTART_COUNT, LIST_TIMEOUT_SECS = 16_000, 120, 3, 40


def delay_index_reads(node):
    paths = list((node.data_directory / "index").iterdir())
    require(paths, "the validator has no index file")
    node.command_prefix = ["strace", "-D", "-f", "--seccomp-bpf", "-o", os.devnull, "-e", "pread64"]
    node.command_prefix += ["-e", f"inject=pread64:delay_enter={READ_DELAY_MS}ms"]
    node.command_prefix += [f"--trace-path={path}" for path in paths]


def test_rolling_restart_stops_listing(cluster):
    cluster.start(slot_ms=500, state_header="packages_per_slot = 512\n")
    package_load.certify_packages(cluster, PACKAGE_COUNT)
    cluster.sleep_slots(30)
    fields = cluster.publish_file("block").fields
    cluster.sleep_slots(30)
    require_within(lambda: all(node.is_whole() for node in cluster.nodes), 30, "all are whole")
    arguments = ["list", "--core", 0, "--from-slot", fields["anchor_slot"]]
    cluster.run_client(*arguments, timeout_secs=LIST_TIMEOUT_SECS).require_success()

    batches = cluster.get_status("--groups", "--samples", 0)["restart_batches"]
    for batch in batches[:RESTART_COUNT]:
        nodes, start_time = [cluster.nodes[index] for index in batch], time.monotonic()
        for node in nodes:
            node.stop(signal.SIGTERM)
            delay_index_reads(node)
            node.start()

        def is_started(node):
            return node.is_whole() if IS_CONTROL else node.is_ready()

        require_within(lambda: all(map(is_started, nodes)), 120, "the batch has started")
        print(f"batch {batch} started after {time.monotonic() - start_time:.1f} s")

    require(all(node.is_ready() for node in cluster.nodes), "a validator is not ready")
    unsynced = [node.get_metric("unsynced_slots") for node in cluster.nodes]
    status = cluster.get_status("--samples", 0)
    result = cluster.run_client(*arguments, timeout_secs=LIST_TIMEOUT_SECS)
    assert result.status == 0 and fields["package_hash"] in result.stdout, (
        f"/ready is 200 on all validators, but their unsynced_slots are {unsynced}, and `list` "
        f"ended with {result.status}: {result.last_error}; status has "
        f"{ {name: value for name, value in status.items() if name.endswith('_validators')} }"
    )
