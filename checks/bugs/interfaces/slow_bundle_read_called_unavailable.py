"""`fetch bundle` and `audit` call a certified package unavailable if its bundle takes over 120 s.

The client's downlink has 700 kbit/s, so the bundle takes 150 s. `--control` uses 1,200 kbit/s, at
which the bundle takes 90 s and the whole read, with the exports, 180 s. `--audit` runs `audit`.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "transport"))
from harness import IS_CONTROL, Cluster, SetupError, run_link_proxy, run_main

DOWNLINK_BYTES_PER_SEC = (1_200_000 if IS_CONTROL else 700_000) // 8
FILE_SIZE = 12_600_000
LISTEN_OFFSET = 50


def select_link(_source, destination):
    return ("downlink", DOWNLINK_BYTES_PER_SEC, 0.3) if destination is None else None


def main():
    cluster = Cluster(
        "--tickets-per-validator", 0, settings="mtu = 1452", listen_offset=LISTEN_OFFSET
    )
    with run_link_proxy(6, LISTEN_OFFSET, select_link), cluster:
        if not (package := cluster.submit_file(FILE_SIZE)):
            raise SetupError(f"submit failed: {cluster.last_error}")
        fetch = ["fetch", "bundle", "--output", cluster.directory / "output"]
        command, start = ["audit"] if "--audit" in sys.argv else fetch, time.monotonic()
        result = cluster.run_command(
            *command, "--package", package["package_hash"], timeout_secs=500
        )
        return result.returncode != 0, (
            f"{command[0]} exited with {result.returncode} after {time.monotonic() - start:.0f} s: "
            f"{result.stderr.strip()[-200:]}"
        )


run_main(main)
