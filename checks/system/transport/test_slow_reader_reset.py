"""`coreguard fetch` cannot read a certified file over a link that is well within SEC-3.

The client's downlink has 300 kbit/s, so each of three shard replies gets 100 kbit/s, or 128 KiB in
10 s. The control uses 600 kbit/s.
"""

import time

from support import IS_CONTROL
from support.link_proxy import start_behind_link_proxy
from support.load import certify_file

DOWNLINK_BYTES_PER_SEC = (600_000 if IS_CONTROL else 300_000) // 8
QUEUE_SECS = 0.3
FILE_SIZE = 1_500_000
FETCH_TIMEOUT_SECS = 240


def select_link(_source, destination):
    return ("downlink", DOWNLINK_BYTES_PER_SEC, QUEUE_SECS) if destination is None else None


def test_slow_reader_reset(cluster):
    with start_behind_link_proxy(cluster, "mtu = 1452", select_link):
        package = certify_file(cluster, FILE_SIZE, timeout_secs=60)
        output, start = cluster.directory / "output", time.monotonic()
        transfer_secs = FILE_SIZE / DOWNLINK_BYTES_PER_SEC
        arguments = [
            "fetch",
            "file",
            "--package",
            package.fields["package_hash"],
            "--output",
            output,
        ]
        result = cluster.run_client(*arguments, timeout_secs=FETCH_TIMEOUT_SECS)
        if result.status is None:
            raise AssertionError(
                f"a transfer of {transfer_secs:.0f} s took over {FETCH_TIMEOUT_SECS} s"
            )
        print(result.stderr.strip())
        duration = time.monotonic() - start
        is_read = result.status == 0 and output.read_bytes() == package.path.read_bytes()
        assert is_read and duration <= 2.5 * transfer_secs, (
            f"fetch {'succeeded' if is_read else 'failed'} after {duration:.0f} s; the transfer needs {transfer_secs:.0f} s"
        )
