"""Reads of a client that has disconnected keep running, and make certified data unreadable.

A client without a listed key sends one valid CE 140 request on each of 24 connections per
validator, and closes them. `coreguard fetch` then reads another certified package. The control
sends the same requests without their empty parts.
"""

import os
import time

from support import IS_CONTROL
from support.load import certify_file
from support.raw_connection import RawConnection, encode_request, encode_stream_frame

CONNECTIONS_PER_VALIDATOR = 24
# 24 requests with this many indices reserve the 128 MiB of the read lane.
INDEX_COUNT = 1_023
# Each part makes the validator read and hash the whole shard, and reserves no memory.
EMPTY_PART_COUNT = 0 if IS_CONTROL else 6_000
FRAME_LEN = 15_000


def send_request(cluster, index, erasure_root):
    """Returns the bytes that were sent. On core 0, validator `index` holds shard `index`."""
    shard = erasure_root + index.to_bytes(2, "little")
    count = bytes([0x80 | INDEX_COUNT >> 8, INDEX_COUNT & 0xFF])
    indices = b"".join(each.to_bytes(2, "little") for each in range(INDEX_COUNT))
    request = encode_request(140, shard + count + indices + (shard + b"\0") * EMPTY_PART_COUNT)
    connection = RawConnection(cluster.load_network(), index)
    for offset in range(0, len(request), FRAME_LEN):
        end = offset + FRAME_LEN
        connection.send_packet(
            encode_stream_frame(0, offset, request[offset:end], end >= len(request))
        )
    connection.wait_for_acknowledgement()
    connection.close()
    return len(request)


def get_cpu_secs(pid):
    with open(f"/proc/{pid}/stat") as file:
        fields = file.read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def test_abandoned_reads(cluster):
    cluster.start(slot_ms=6000)
    large, other = (
        certify_file(cluster, 12_000_000, timeout_secs=60),
        certify_file(cluster, 1_000_000, core=1, timeout_secs=60),
    )
    erasure_root = bytes.fromhex(large.fields["erasure_root"][2:])
    sent_bytes = sum(
        send_request(cluster, index, erasure_root)
        for _ in range(CONNECTIONS_PER_VALIDATOR)
        for index in range(6)
    )
    time.sleep(10)
    print(f"sent {sent_bytes // 6} bytes per validator, and closed all connections 10 s ago")
    output, pids = (
        cluster.directory / "output",
        [cluster.nodes[index].process.pid for index in range(6)],
    )
    start, start_cpu_secs = time.monotonic(), sum(map(get_cpu_secs, pids))
    arguments = ["fetch", "file", "--package", other.fields["package_hash"], "--output", output]
    result = cluster.run_client(*arguments, timeout_secs=240)
    duration, cpu_secs = time.monotonic() - start, sum(map(get_cpu_secs, pids)) - start_cpu_secs
    print(result.stderr.strip())
    is_read = result.status == 0 and output.read_bytes() == other.path.read_bytes()
    assert is_read and duration <= 60, (
        f"fetch of a certified 1 MB file {'succeeded' if is_read else 'failed'} after {duration:.0f} s, in which the validators used {cpu_secs:.0f} s of CPU time"
    )
