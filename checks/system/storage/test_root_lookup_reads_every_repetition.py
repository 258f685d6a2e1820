"""A lookup of a segments root costs time in proportion to all packages that have ever had that root.

One root has four packages, and another 30,000. The answer for either has the newest four guarantees.
A CE 205 request with 1,024 keys must take at most five times as long for the second root. In the
control the second root has eight packages, and the 30,000 others have different exports.
"""

import asyncio
import itertools
import os
import time
from pathlib import Path

from coreguard_7ca1b54f.transport import Connection

from blackbox.wire import parse_hex
from support import IS_CONTROL, package_load, require

FIND_GUARANTEES_KIND, ROOT_KEY = 205, b"\2"
PACKAGE_COUNT, KEY_COUNT, MAX_RATIO = 30_000, 1024, 5


def get_cpu_secs(node):
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def publish_four_packages(cluster, content):
    """Returns their root. Trailing zeros change a package, and not its one exported segment."""
    roots = set()
    for zero_count in range(4):
        path = cluster.create_file(0)
        path.write_bytes(content + bytes(zero_count))
        roots.add(cluster.publish_file(path).fields["segments_root"])
    require(len(roots) == 1, "the exports differ")
    return parse_hex(roots.pop())


async def measure_request(cluster, root):
    """Returns the least duration of three requests to validator 0, and its CPU time for that one."""
    network, samples = cluster.load_network(), []
    connection = await Connection.dial(network.id, network.records[0].roster.validators[0])
    request = (ROOT_KEY + root) * KEY_COUNT
    for _ in range(3):
        start_time, cpu_secs = time.monotonic(), get_cpu_secs(cluster.nodes[0])
        await connection.send_request(FIND_GUARANTEES_KIND, [request], KEY_COUNT, 1 << 24)
        samples.append((time.monotonic() - start_time, get_cpu_secs(cluster.nodes[0]) - cpu_secs))
    connection.disconnect()
    return min(samples)


def test_root_lookup_reads_every_repetition(cluster):
    cluster.start(slot_ms=500, state_header="packages_per_slot = 512\n")
    rare_root, common_root = (publish_four_packages(cluster, content) for content in (b"r", b"c"))
    zero_counts = itertools.cycle(range(4, 1000))

    def create_data():
        return os.urandom(16) if IS_CONTROL else b"c" + bytes(next(zero_counts))

    package_load.certify_packages(cluster, PACKAGE_COUNT, create_data=create_data)
    # The newest four reports of the common root are then not in a slot with hundreds of others.
    cluster.sleep_slots(2)
    publish_four_packages(cluster, b"c")
    cluster.sleep_slots(20)

    rare_secs, rare_cpu_secs = asyncio.run(measure_request(cluster, rare_root))
    common_secs, common_cpu_secs = asyncio.run(measure_request(cluster, common_root))
    summary = (
        f"a request takes {common_secs:.2f} s ({common_cpu_secs:.2f} s of CPU time) for the common "
        f"root, and {rare_secs:.2f} s ({rare_cpu_secs:.2f} s) for the rare one"
    )
    print(summary)
    assert common_secs < MAX_RATIO * rare_secs, summary
