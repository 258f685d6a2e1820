"""Eight slow readers per validator make certified data unreadable for everybody else.

Each has its own unlisted key, and stays within SEC-3: one reply of under 16 MiB, read at 64 kbit/s.
The control has seven readers.
"""

import time

from support import IS_CONTROL
from support.load import certify_file
from support.raw_connection import SlowReader, run_slow_readers

READERS_PER_VALIDATOR = 7 if IS_CONTROL else 8
# The validator reserves just under 16 MiB for this many indices.
INDEX_COUNT = 3_070


def test_slow_readers_block_reads(cluster):
    cluster.start(slot_ms=6000)
    small, other = (
        certify_file(cluster, 100_000, timeout_secs=60),
        certify_file(cluster, 1_000_000, core=1, timeout_secs=60),
    )
    erasure_root = bytes.fromhex(small.fields["erasure_root"][2:])
    readers = [
        SlowReader(cluster.load_network(), index, erasure_root, INDEX_COUNT)
        for _ in range(READERS_PER_VALIDATOR)
        for index in range(6)
    ]
    output = cluster.directory / "output"
    arguments = ["fetch", "file", "--package", other.fields["package_hash"], "--output", output]
    with run_slow_readers(readers):
        time.sleep(2)
        start = time.monotonic()
        result = cluster.run_client(*arguments, timeout_secs=240)
        duration = time.monotonic() - start
    print(result.stderr.strip())
    is_read = result.status == 0 and output.read_bytes() == other.path.read_bytes()
    outcome = "succeeded" if is_read else "failed"
    assert is_read, f"fetch of a certified 1 MB file {outcome} after {duration:.0f} s"
