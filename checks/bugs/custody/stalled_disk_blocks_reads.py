"""STORE-5, MON-1: while fdatasync stalls, a few submissions make validators stop serving reads.

strace delays each fdatasync of 4 of 6 validators, as `fsfreeze` or a stalled volume does. Their
reads of the disk are not delayed. With --control strace is attached without a delay.
"""

import os
import signal
import time

from harness import IS_CONTROL, Cluster, SetupError, run_test, stop_process

STALLED_COUNT, SUBMISSION_COUNT, FETCH_TIMEOUT_SECS = 4, 30, 20


def test_reads():
    with Cluster() as cluster:
        cluster.start()
        cluster.submit_file("block").parse_json()
        time.sleep(1)
        stalled_nodes = cluster.nodes[:STALLED_COUNT]
        command = ["strace", "-f", "-o", os.devnull, "-e", "fdatasync"]
        command += [] if IS_CONTROL else ["-e", "inject=fdatasync:delay_enter=200s"]
        tracers = [
            cluster.spawn([*command, "-p", node.process.pid], os.devnull) for node in stalled_nodes
        ]
        selector = ["--receipt", "block.receipt", "--from-shards"]
        fetch_block = lambda: cluster.fetch_file(
            "block", *selector, timeout_secs=FETCH_TIMEOUT_SECS
        )
        try:
            time.sleep(2)
            if any(tracer.poll() is not None for tracer in tracers) or not fetch_block()[0]:
                raise SetupError("strace did not attach, or the first fetch failed")
            for index in range(SUBMISSION_COUNT):
                cluster.submit_file(f"block-{index}", core=index % 2, timeout_secs=2)
                if not (is_intact := fetch_block()[0]):
                    break
            print("/ready:", [node.get_http("/ready") for node in stalled_nodes])
            status = cluster.get_status()
            names = ["has_quorum", "failing_disk_validators", "unreachable_validators"]
            print({name: status[name] for name in names})
        finally:
            for tracer in tracers:
                stop_process(tracer, signal.SIGKILL)
        print("after the stall, the fetch is intact:", fetch_block()[0])
        if is_intact:
            return False, f"reads worked during {SUBMISSION_COUNT} submissions"
        return True, f"after {index + 1} submissions, a fetch got no data in {FETCH_TIMEOUT_SECS} s"


run_test(test_reads)
