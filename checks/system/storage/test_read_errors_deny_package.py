"""Validators whose device fails every read deny a certified package.

For some seconds, strace makes each pread64 of the running validators fail with EIO, including that
of `identity`. No byte on a disk changes. In the control strace is attached without errors.
"""

import os
import re
import signal
import time

from support import IS_CONTROL, SetupError
from support.cluster import stop_process


def follow_core(cluster, timeout_secs):
    arguments = ["follow", "--core", 0, "--cursor", "cursor"]
    output = cluster.run_client(*arguments, timeout_secs=timeout_secs).stdout
    return re.findall(r'"package_hash":"(0x\w+)"', output)


def is_omitted_from_list(cluster, package_hash):
    result = cluster.run_client("list", "--core", 0, timeout_secs=20)
    print(f"list: exit code {result.status}, {result.last_error[:100]}")
    return result.status == 0 and package_hash not in result.stdout


def test_read_errors_deny_package(cluster):
    cluster.start(slot_ms=500, rotation_slots=6)
    package = cluster.publish_file("block").fields
    package_hash, faults = package["package_hash"], []
    cluster.sleep_until(package["anchor_slot"] + 32)
    command = ["strace", "-f", "-o", os.devnull, "-e", "pread64"]
    command += [] if IS_CONTROL else ["-e", "inject=pread64:error=EIO"]
    tracers = [
        cluster.spawn_process([*command, "-p", node.process.pid], os.devnull)
        for node in cluster.nodes
    ]
    time.sleep(2)
    if any(tracer.poll() is not None for tracer in tracers):
        raise SetupError("strace did not attach")
    is_intact, fetch = cluster.fetch_file("block", "--package", package_hash, timeout_secs=20)
    print("fetch:", "intact" if is_intact else fetch.stderr.strip())
    faults += ["fetch calls it never guaranteed"] if "never guaranteed" in fetch.stderr else []
    faults += ["list omits it"] if is_omitted_from_list(cluster, package_hash) else []
    followed_hashes = follow_core(cluster, 4)
    print("failing_disk_validators:", cluster.get_status()["failing_disk_validators"])
    print("/ready:", cluster.nodes[0].send_http_request("/ready"))

    for tracer in tracers:
        stop_process(tracer, signal.SIGTERM)
    time.sleep(10)
    print("after the errors, the fetch is intact:", cluster.fetch_file("block")[0])
    faults += ["list still omits it"] if is_omitted_from_list(cluster, package_hash) else []
    followed_hashes += follow_core(cluster, 10)
    faults += [] if package_hash in followed_hashes else ["follow skips it permanently"]
    assert not faults, "certified package: " + ("; ".join(faults) or "no answer is wrong")
