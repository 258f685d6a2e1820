"""Readers of small replies take a validator's whole uplink, and packages get no receipt.

Each validator has an uplink of 5 Mbit/s, and `link_mbit = 5`. Readers use the Python client's
connections to request two segment shards at a time over CE 139, which is a reply of 2,740 bytes.
The control requests four at a time, which is 5,476 bytes and also fills the uplink.
"""

import asyncio
import multiprocessing
import time
from contextlib import suppress

from coreguard_7ca1b54f.errors import CoreguardError
from coreguard_7ca1b54f.transport import Connection

from support import IS_CONTROL, SetupError
from support.link_proxy import start_behind_link_proxy
from support.load import certify_file

LINK_MBIT = 5
QUEUE_SECS = 0.1
INDEX_COUNT = 4 if IS_CONTROL else 2
CONNECTIONS_PER_VALIDATOR = 8
STREAMS_PER_CONNECTION = 16
PACKAGE_SIZE = 100_000
SUBMIT_TIMEOUT_SECS = 30


def select_link(source, _destination):
    return None if source is None else (source, LINK_MBIT * 125_000, QUEUE_SECS)


async def read_shards(network, index, erasure_root):
    """On core 0, validator `index` holds shard `index`."""
    indices = b"".join(each.to_bytes(2, "little") for each in range(INDEX_COUNT))
    request = erasure_root + index.to_bytes(2, "little") + bytes([INDEX_COUNT]) + indices
    validator, deadline = network.records[0].roster.validators[index], time.monotonic() + 200

    async def repeat_request(connection):
        while time.monotonic() < deadline and not connection.quic_connection.is_closing():
            with suppress(CoreguardError):
                await connection.send_request(139, [request], 1, 1 << 16)

    connections = [
        await Connection.dial(network.id, validator) for _ in range(CONNECTIONS_PER_VALIDATOR)
    ]
    await asyncio.gather(*map(repeat_request, connections * STREAMS_PER_CONNECTION))


def run_reader(*arguments):
    asyncio.run(read_shards(*arguments))


def measure_submission(cluster, phase, timeout_secs=SUBMIT_TIMEOUT_SECS):
    """Returns the seconds until the receipt, or None."""
    start = time.monotonic()
    result = cluster.publish_file(cluster.create_file(PACKAGE_SIZE), timeout_secs=timeout_secs)
    duration = time.monotonic() - start
    outcome = "receipt" if result.status == 0 else result.last_error
    print(f"{phase}: after {duration:.1f} s: {outcome}")
    return duration if result.status == 0 else None


def test_small_replies_starve_bundles(cluster):
    settings = f"mtu = 1452\nlink_mbit = {LINK_MBIT}"
    with start_behind_link_proxy(cluster, settings, select_link):
        package = certify_file(cluster, PACKAGE_SIZE, timeout_secs=60)
        measure_submission(cluster, "before the readers")
        erasure_root = bytes.fromhex(package.fields["erasure_root"][2:])
        readers = [
            multiprocessing.get_context("fork").Process(
                target=run_reader, args=(cluster.load_network(), index, erasure_root), daemon=True
            )
            for index in range(6)
        ]
        for reader in readers:
            reader.start()
        time.sleep(5)
        sent_bytes = cluster.nodes[0].get_metric("sent_bytes_total")
        time.sleep(10)
        sent_bytes = cluster.nodes[0].get_metric("sent_bytes_total") - sent_bytes
        print(f"validator 0 sends {sent_bytes / 1_250_000:.1f} Mbit/s")
        if sent_bytes / 1_250_000 < 0.4 * LINK_MBIT:
            raise SetupError("the readers do not load the uplink")
        durations = [measure_submission(cluster, "beside the readers") for _ in range(2)]
        for reader in readers:
            reader.kill()
        measure_submission(cluster, "after the readers", 90)
        receipt_count = sum(duration is not None for duration in durations)
        assert receipt_count >= 2, f"{receipt_count} of 2 packages beside the readers got a receipt"
