"""FINAL-2, FINAL-3: validators whose device fails every read deny a certified package.

For some seconds, strace makes each pread64 of the running validators fail with EIO, including
that of `identity`. No byte on a disk changes. With --control strace is attached without errors.
"""

import os
import re
import signal
import time

from harness import IS_CONTROL, Cluster, SetupError, run_test, stop_process


def follow_core(cluster, timeout_secs):
    arguments = ["follow", "--core", 0, "--cursor", "cursor"]
    output = cluster.run_client(*arguments, timeout_secs=timeout_secs).output
    return re.findall(r'"package_hash":"(0x\w+)"', output)


def is_omitted_from_list(cluster, package_hash):
    result = cluster.run_client("list", "--core", 0, timeout_secs=20)
    print(f"list: exit code {result.exit_code}, {result.get_last_line()[:100]}")
    return result.exit_code == 0 and package_hash not in result.output


def test_read_errors():
    with Cluster() as cluster:
        cluster.start()
        package = cluster.submit_file("block").parse_json()
        package_hash, faults = package["package_hash"], []
        cluster.sleep_until_slot(package["anchor_slot"] + 32)
        command = ["strace", "-f", "-o", os.devnull, "-e", "pread64"]
        command += [] if IS_CONTROL else ["-e", "inject=pread64:error=EIO"]
        tracers = [
            cluster.spawn([*command, "-p", node.process.pid], os.devnull) for node in cluster.nodes
        ]
        time.sleep(2)
        if any(tracer.poll() is not None for tracer in tracers):
            raise SetupError("strace did not attach")
        is_intact, fetch = cluster.fetch_file("block", "--package", package_hash, timeout_secs=20)
        print("fetch:", "intact" if is_intact else fetch.log.strip())
        faults += ["fetch calls it never guaranteed"] if "never guaranteed" in fetch.log else []
        faults += ["list omits it"] if is_omitted_from_list(cluster, package_hash) else []
        followed_hashes = follow_core(cluster, 4)
        print("failing_disk_validators:", cluster.get_status()["failing_disk_validators"])
        print("/ready:", cluster.nodes[0].get_http("/ready"))

        for tracer in tracers:
            stop_process(tracer, signal.SIGTERM)
        time.sleep(10)
        print("after the errors, the fetch is intact:", cluster.fetch_file("block")[0])
        faults += ["list still omits it"] if is_omitted_from_list(cluster, package_hash) else []
        followed_hashes += follow_core(cluster, 10)
        faults += [] if package_hash in followed_hashes else ["follow skips it permanently"]
        return bool(faults), "certified package: " + ("; ".join(faults) or "no answer is wrong")


run_test(test_read_errors)
