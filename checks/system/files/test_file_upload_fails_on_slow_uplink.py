"""A file of two parts gets no receipt on a link that can send a part in 42 s.

The parts share the link, so they do not arrive within their signing window. In the control, the
file may use only one core, so its parts go in turn.
"""

from support import IS_CONTROL
from support.uplinks import limit_uplink, start_on_host_address

PART_LEN = 12_607_488


def test_file_upload_fails_on_slow_uplink(cluster):
    start_on_host_address(cluster, validator_count=12, slot_ms=6000)
    path = cluster.create_file(2 * PART_LEN)
    limit_uplink(2500)
    options = ["--fallback-core", 0] if IS_CONTROL else []
    result = cluster.submit_file(path, *options, timeout_secs=200)
    part_count = result.stderr.count("certified ")
    assert result.status == 0, f"{part_count} parts are certified: {result.last_error}"
