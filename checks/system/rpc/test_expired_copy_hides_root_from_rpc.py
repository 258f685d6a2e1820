"""`fetchSegments` must read a package with a receipt, although an expired one had the same root.

A file is published again just after its retention has ended, and a third of the validators crash
just after the new receipt. Nobody lies. In the control, the expired package has other data.
"""

import asyncio
import base64
import os

import coreguard

from support import IS_CONTROL, builders, require


async def publish_data(client, key, data):
    package = coreguard.build_package(client.network, key, 0, data)
    return (await client.submit_package(package)).report


async def test_expired_copy_hides_root_from_rpc(cluster):
    cluster.start(retention_slots=16, rotation_slots=5)
    key, data = builders.load_builder_key(cluster), os.urandom(4104)
    async with builders.create_client(cluster) as client:
        expired = await publish_data(client, key, os.urandom(4104) if IS_CONTROL else data)
        while cluster.get_status("--samples", 0)["first_retained_slot"] <= expired.anchor_slot:
            require(cluster.get_slot() < expired.anchor_slot + 60, "the package has not expired")
            await asyncio.sleep(0.5)
        report = await publish_data(client, key, data)
        for node in cluster.nodes[4:]:
            node.stop()
    await asyncio.sleep(3)

    def read_segment(node, method, key):
        reply = node.call_rpc(method, base64.b64encode(key).decode(), [0], timeout_secs=60)
        return reply.get("error") or base64.b64decode(reply["result"][0]) == data

    results = [
        read_segment(node, "fetchSegments", report.segments_root) for node in cluster.nodes[:3]
    ]
    by_hash = read_segment(cluster.nodes[3], "fetchWorkPackageSegments", report.package_hash)
    require(by_hash is True, f"the read by package hash gives {by_hash}")
    assert results == [True] * 3, f"the reads by segments root give {results}"
