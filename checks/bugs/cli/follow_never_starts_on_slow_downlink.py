"""`follow` prints nothing, for ever, if the guarantees of one poll take over 5 s to download.

It certifies PACKAGE_COUNT small files, limits the traffic from validators to clients to
DOWNLINK_MBIT, and follows from slot 0. It runs in its own network namespace, which needs root,
`unshare`, `ip` and `tc`. With --control, the limit is 100 Mbit/s.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import (
    IS_CONTROL,
    Devnet,
    enter_network_namespace,
    limit_downlink,
    run_script,
    wait_until,
)

VALIDATOR_COUNT = 6
PACKAGE_COUNT = int(os.environ.get("PACKAGE_COUNT", 6_000))
DOWNLINK_MBIT = 100 if IS_CONTROL else int(os.environ.get("DOWNLINK_MBIT", 3))
FOLLOW_TIMEOUT_SECS = 75


def check_follower():
    with Devnet(validators=VALIDATOR_COUNT, slot_ms=100) as devnet:

        def submit_block(index):
            devnet.submit_file(f"block-{index}", f"block {index}".encode(), core=index % 2)

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(submit_block, range(PACKAGE_COUNT)))
        devnet.wait_for_slot(devnet.get_current_slot() + 60)
        limit_downlink(VALIDATOR_COUNT, DOWNLINK_MBIT)

        start_time = time.monotonic()
        _, output_path = devnet.spawn_follower("follow", "--core", "0,1", "--cursor", "cursor")
        count_lines = lambda: output_path.read_bytes().count(b"\n")
        wait_until(lambda: count_lines() == PACKAGE_COUNT, FOLLOW_TIMEOUT_SECS, interval_secs=1)
        statistics = subprocess.check_output(
            ["tc", "-s", "class", "show", "dev", "lo", "classid", "1:2"], text=True
        )
        received_mb = int(statistics.split("Sent ")[1].split()[0]) / 1e6
        warnings = (devnet.directory / "follow.err").read_text().splitlines()
        print(f"follow: {len(warnings)} warnings, the last {warnings[-1:]}")
        return count_lines() == 0, (
            f"at {DOWNLINK_MBIT} Mbit/s, follow received {received_mb:.1f} MB in {time.monotonic() - start_time:.0f} s "
            f"and printed {count_lines()} of {PACKAGE_COUNT} packages"
        )


enter_network_namespace()
run_script(check_follower)
