"""`fetch bundle` and `audit` call a certified package unavailable if its bundle takes over 120 s.

The client's downlink has 700 kbit/s, so the bundle takes 150 s. The control uses 1,200 kbit/s, at
which the bundle takes 90 s and the whole read, with the exports, 180 s. `is_audit` runs `audit`.
"""

import time

import pytest

from support import IS_CONTROL
from support.link_proxy import start_behind_link_proxy
from support.load import certify_file

DOWNLINK_BYTES_PER_SEC = (1_200_000 if IS_CONTROL else 700_000) // 8
FILE_SIZE = 12_600_000


def select_link(_source, destination):
    return ("downlink", DOWNLINK_BYTES_PER_SEC, 0.3) if destination is None else None


@pytest.mark.parametrize("is_audit", [False, True])
def test_slow_bundle_read_called_unavailable(cluster, is_audit):
    with start_behind_link_proxy(cluster, "mtu = 1452", select_link):
        package = certify_file(cluster, FILE_SIZE, timeout_secs=60)
        fetch = ["fetch", "bundle", "--output", cluster.directory / "output"]
        command, start = ["audit"] if is_audit else fetch, time.monotonic()
        result = cluster.run_client(
            *command, "--package", package.fields["package_hash"], timeout_secs=500
        )
        assert result.status == 0, (
            f"{command[0]} exited with {result.status} after {time.monotonic() - start:.0f} s: {result.stderr.strip()[-200:]}"
        )
