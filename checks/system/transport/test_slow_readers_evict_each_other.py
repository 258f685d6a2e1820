"""Eighty honest `fetch bundle` processes at 1 Mbit/s each evict one another, so that many fail. The
control has 30 readers at the same rate each, whose replies all fit a validator's budget. It
needs about 5 GB of memory.
"""

import json
import subprocess
import time

from support import BINARY, IS_CONTROL, require, wait_until

READER_COUNT = 30 if IS_CONTROL else 80
TIMEOUT_SECS = 300


def run_tool(command):
    subprocess.run(command.split(), check=True)


def limit_downlink(rate_mbit):
    """Limits the datagrams to ephemeral ports, which only clients have if BASE_PORT is below 32768."""
    run_tool("tc qdisc add dev lo root handle 1: htb default 0")
    run_tool(
        f"tc class add dev lo parent 1: classid 1:1 htb rate {rate_mbit}mbit burst 64k quantum 1500"
    )
    run_tool(f"tc qdisc add dev lo parent 1:1 tbf rate {rate_mbit}mbit burst 32k latency 100ms")
    run_tool(
        "tc filter add dev lo parent 1: protocol ip u32 match ip dport 32768 0x8000 flowid 1:1"
    )


def test_slow_readers_evict_each_other(cluster):
    run_tool("ip link set lo up mtu 1500")
    cluster.start(slot_ms=6000)
    # An invalid program has no exports, so a read has only one download.
    path, program = cluster.create_file(12_600_000), cluster.create_file(100)
    result = cluster.submit_file(path, "--program", program, "--export-count", 0)
    require(result.stdout, f"the package is not certified: {result.last_error}")
    package = json.loads(result.stdout)
    limit_downlink(READER_COUNT)
    command = [BINARY, "fetch", "bundle", "--network", "network.json"]
    command += ["--package", package["package_hash"], "--output", "bundle"]
    log_path, start_time = cluster.directory / "readers.log", time.monotonic()
    readers = [cluster.spawn_process(command, log_path) for _ in range(READER_COUNT)]
    wait_until(lambda: any(reader.poll() == 0 for reader in readers), TIMEOUT_SECS)
    first_secs = time.monotonic() - start_time
    wait_until(
        lambda: all(reader.poll() is not None for reader in readers), TIMEOUT_SECS - first_secs
    )
    print(
        *{line for line in log_path.read_text().splitlines() if line.startswith("error")}, sep="\n"
    )
    failure_count = sum(reader.poll() != 0 for reader in readers)
    assert failure_count < READER_COUNT // 10, (
        f"{failure_count} of {READER_COUNT} reads had not succeeded after {time.monotonic() - start_time:.0f} s; the wait for the first took {first_secs:.0f} s"
    )
