"""While fdatasync stalls, a few submissions make validators stop serving reads.

strace delays each fdatasync of 4 of 6 validators, as `fsfreeze` or a stalled volume does. Their
reads of the disk are not delayed. In the control strace is attached without a delay.
"""

import os
import signal
import time

from support import IS_CONTROL, SetupError
from support.cluster import stop_process

STALLED_COUNT, SUBMISSION_COUNT, FETCH_TIMEOUT_SECS = 4, 30, 20


def test_stalled_disk_blocks_reads(cluster):
    cluster.start(slot_ms=500, rotation_slots=6)
    cluster.publish_file("block").require_success()
    time.sleep(1)
    stalled_nodes = cluster.nodes[:STALLED_COUNT]
    command = ["strace", "-f", "-o", os.devnull, "-e", "fdatasync"]
    command += [] if IS_CONTROL else ["-e", "inject=fdatasync:delay_enter=200s"]
    tracers = [
        cluster.spawn_process([*command, "-p", node.process.pid], os.devnull)
        for node in stalled_nodes
    ]
    selector = ["--receipt", "block.receipt", "--from-shards"]

    def fetch_block():
        return cluster.fetch_file("block", *selector, timeout_secs=FETCH_TIMEOUT_SECS)

    try:
        time.sleep(2)
        if any(tracer.poll() is not None for tracer in tracers) or not fetch_block()[0]:
            raise SetupError("strace did not attach, or the first fetch failed")
        for index in range(SUBMISSION_COUNT):
            cluster.publish_file(f"block-{index}", core=index % 2, timeout_secs=2)
            if not (is_intact := fetch_block()[0]):
                break
        print("/ready:", [node.send_http_request("/ready") for node in stalled_nodes])
        status = cluster.get_status()
        names = ["has_quorum", "failing_disk_validators", "unreachable_validators"]
        print({name: status[name] for name in names})
    finally:
        for tracer in tracers:
            stop_process(tracer, signal.SIGKILL)
    print("after the stall, the fetch is intact:", fetch_block()[0])
    if is_intact:
        print(f"reads worked during {SUBMISSION_COUNT} submissions")
        return
    raise AssertionError(
        f"after {index + 1} submissions, a fetch got no data in {FETCH_TIMEOUT_SECS} s"
    )
