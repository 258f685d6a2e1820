"""`follow` prints nothing, for ever, if the guarantees of one poll take over 5 s to download.

It certifies PACKAGE_COUNT small files, limits the traffic from validators to clients to
DOWNLINK_MBIT, and follows from slot 0. In the control, the limit is 100 Mbit/s.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from support import BASE_PORT, BINARY, IS_CONTROL, run_checked, wait_until

VALIDATOR_COUNT = 6
PACKAGE_COUNT = 6_000
DOWNLINK_MBIT = 100 if IS_CONTROL else 3
FOLLOW_TIMEOUT_SECS = 75


def limit_downlink(validator_count, rate_mbit):
    """Limits the datagrams from a validator's port to any other port, with a queue of 100 ms."""
    run_tc(
        "qdisc add dev lo root handle 1: htb default 1",
        "class add dev lo parent 1: classid 1:1 htb rate 20gbit quantum 60000",
        f"class add dev lo parent 1: classid 1:2 htb rate {rate_mbit}mbit quantum 1500 burst 64k cburst 64k",
        f"qdisc add dev lo parent 1:2 bfifo limit {rate_mbit * 12_500}",
    )
    for port in range(BASE_PORT, BASE_PORT + validator_count):
        run_tc(
            f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip dport {port} 0xffff flowid 1:1",
            f"filter add dev lo parent 1: protocol ip prio 2 u32 match ip sport {port} 0xffff flowid 1:2",
        )


def run_tc(*commands):
    for command in commands:
        run_checked("tc", *command.split())


def test_follow_never_starts_on_slow_downlink(cluster):
    run_checked("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1)
    cluster.start(slot_ms=100, validator_count=VALIDATOR_COUNT)

    def submit_block(index):
        cluster.publish_file(
            f"block-{index}", core=index % 2, byte_count=10, timeout_secs=90
        ).require_success()

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(submit_block, range(PACKAGE_COUNT)))
    cluster.sleep_slots(60)
    limit_downlink(VALIDATOR_COUNT, DOWNLINK_MBIT)

    start_time = time.monotonic()
    output_path = cluster.directory / "follow.out"
    command = [
        BINARY,
        "follow",
        "--network",
        "network.json",
        "--json",
        "--core",
        "0,1",
        "--cursor",
        "cursor",
    ]
    with output_path.open("w") as output, (cluster.directory / "follow.err").open("w") as errors:
        cluster.open_process(command, stdout=output, stderr=errors)

    def count_lines():
        return output_path.read_bytes().count(b"\n")

    wait_until(lambda: count_lines() == PACKAGE_COUNT, FOLLOW_TIMEOUT_SECS, interval_secs=1)
    statistics = subprocess.check_output(
        ["tc", "-s", "class", "show", "dev", "lo", "classid", "1:2"], text=True
    )
    received_mb = int(statistics.split("Sent ")[1].split()[0]) / 1e6
    warnings = (cluster.directory / "follow.err").read_text().splitlines()
    print(f"follow: {len(warnings)} warnings, the last {warnings[-1:]}")
    assert count_lines() != 0, (
        f"at {DOWNLINK_MBIT} Mbit/s, follow received {received_mb:.1f} MB in {time.monotonic() - start_time:.0f} s and printed {count_lines()} of {PACKAGE_COUNT} packages"
    )
