"""Validator 0 refills an empty disk. A client then keeps reading long replies (CE 139) from the
shards that arrived live during the refill. Reads that overlap a relocation are refused as
`Expired`, although their packages are retained. In the control the validator restarts with its
directory.
"""

import asyncio
import os
import shutil
from contextlib import suppress

from coreguard_7ca1b54f import Client, CoreguardError, RefusedError, build_package, load_key
from coreguard_7ca1b54f.errors import Reason
from coreguard_7ca1b54f.transport import Connection

from blackbox.wire import encode_int, encode_list
from support import IS_CONTROL, require

RETENTION_SLOTS = 160
PACKAGE_BYTES = 40_000
READER_COUNT = 24
# The reply is as long as the shard of a 4 MB package.
SEGMENT_INDICES = [encode_int(index % 8, 2) for index in range(1000)]


async def submit_packages(cluster, client, core, packages):
    key = load_key(cluster.directory / "builder-0.key")
    while True:
        with suppress(CoreguardError):
            slot, data = int(cluster.get_slot()), os.urandom(PACKAGE_BYTES)
            package = build_package(client.network, key, core, data, anchor_slot=slot)
            packages.append((slot, (await client.submit_package(package, timeout_secs=2)).report))
        await asyncio.sleep(0.2)


async def read_shards(cluster, network, packages, end_slot):
    """Returns the number of complete replies, and the remaining retention at each `Expired`."""
    connection = await Connection.dial(network.id, network.records[0].roster.validators[0])
    reply_count, remaining_slots = 0, []

    async def read_shard(anchor_slot, report):
        nonlocal reply_count
        shard_index = network.parameters.get_shard_index(report.core, 0)
        request = report.erasure_root + encode_int(shard_index, 2) + encode_list(SEGMENT_INDICES)
        while cluster.get_slot() < end_slot:
            try:
                await connection.send_request(139, [request], 1, 1 << 24)
                reply_count += 1
            except RefusedError as error:
                if error.reason == Reason.EXPIRED:
                    remaining_slots.append(int(anchor_slot + RETENTION_SLOTS - cluster.get_slot()))
                await asyncio.sleep(0.2)

    await asyncio.gather(*[read_shard(*package) for package in packages])
    connection.disconnect()
    return reply_count, remaining_slots


async def refill_and_read(cluster):
    network, node, packages = cluster.load_network(), cluster.nodes[0], []
    async with Client(network) as client:
        tasks = [
            asyncio.create_task(submit_packages(cluster, client, core, packages)) for core in (0, 1)
        ]
        await asyncio.to_thread(cluster.sleep_until, RETENTION_SLOTS)
        node.stop()
        if not IS_CONTROL:
            shutil.rmtree(node.data_directory)
        # As in a real refill, every section gets some live shards.
        node.write_config("repair_mbit = 8")
        await asyncio.to_thread(cluster.start_nodes, [node])
        start_slot = cluster.get_slot()
        await asyncio.to_thread(cluster.sleep_slots, 50)
        for task in tasks:
            task.cancel()
    live_packages = [package for package in packages if package[0] > start_slot + 10]
    require(len(live_packages) >= READER_COUNT, f"only {len(live_packages)} live packages")
    selected = live_packages[:: len(live_packages) // READER_COUNT][:READER_COUNT]
    return await read_shards(cluster, network, selected, start_slot + RETENTION_SLOTS - 10)


def test_read_during_relocation_expired(cluster):
    cluster.start(slot_ms=200, rotation_slots=20, retention_slots=RETENTION_SLOTS)
    reply_count, remaining_slots = asyncio.run(refill_and_read(cluster))
    require(reply_count, "no read succeeded")
    early_slots = [slot_count for slot_count in remaining_slots if slot_count > 0]
    assert not early_slots, (
        f"{reply_count} reads succeeded; slots of retention left at each `Expired`: {early_slots}"
    )
