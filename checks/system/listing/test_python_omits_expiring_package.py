"""Sixteen of 51 validators are distant and have full disks. The other 35 certify a package, and 16
of those then stop. Python's `list_packages` must return that package until it expires, or fail.
In the control no disk is full.
"""

import asyncio
from contextlib import suppress

from coreguard import Client, CoreguardError, Network

from blackbox.namespaces import mount_tmpfs
from support import IS_CONTROL, require
from support.delay_proxies import DelayProxies

VALIDATOR_COUNT = 51
FAULTY_COUNT = 16
RETENTION_SLOTS = 32
WINDOW_SLOTS = 8
DELAY_SECS = 0.06


async def count_omissions(cluster, core, anchor_slot):
    expiry_slot, omission_count = anchor_slot + WINDOW_SLOTS + RETENTION_SLOTS, 0
    async with Client(Network.load(cluster.network_path)) as client:
        while cluster.get_slot() < expiry_slot - 2:
            try:
                packages = await client.list_packages(
                    core, from_slot=anchor_slot, end_slot=anchor_slot + 9
                )
                result = len(packages)
            except CoreguardError as error:
                result = repr(error)
            remaining_slots = expiry_slot - cluster.get_slot()
            print(f"{remaining_slots:.1f} slots before expiry, listed: {result}")
            omission_count += result == 0 and remaining_slots > 1
            await asyncio.sleep(0.5)
    return omission_count


def list_package(cluster, disk):
    proxies = DelayProxies()

    def prepare_nodes(nodes):
        proxies.prepare_nodes(nodes[-FAULTY_COUNT:])
        for node in nodes[-FAULTY_COUNT:]:
            (disk / str(node.number)).mkdir()
            node.data_directory.symlink_to(disk / str(node.number))

    cluster.start(
        validator_count=VALIDATOR_COUNT,
        slot_ms=2000,
        rotation_slots=5,
        retention_slots=RETENTION_SLOTS,
        prepare_nodes=prepare_nodes,
    )
    faulty_nodes = cluster.nodes[-FAULTY_COUNT:]
    if not IS_CONTROL:
        with suppress(OSError):
            (disk / "filler").write_bytes(bytes(64 << 20))
    slot = cluster.get_next_rotation(1)
    core = min(
        range(VALIDATOR_COUNT // 3),
        key=lambda core: sum(node in faulty_nodes for node in cluster.get_guarantors(core, slot)),
    )
    cluster.sleep_until(slot)
    anchor_slot = cluster.submit_file(cluster.create_file(100_000), core=core).fields["anchor_slot"]
    expiry_slot = anchor_slot + WINDOW_SLOTS + RETENTION_SLOTS
    require(cluster.get_slot() < anchor_slot + 10, "the submission took too long")
    for node in cluster.nodes[:FAULTY_COUNT]:
        node.stop()
    proxies.delay_secs = {node.port: DELAY_SECS for node in faulty_nodes}
    cluster.sleep_until(expiry_slot - 15)
    omission_count = asyncio.run(count_omissions(cluster, core, anchor_slot))
    assert omission_count == 0, f"{omission_count} listings omitted the retained package"


def test_python_omits_expiring_package(cluster):
    mount_tmpfs(cluster.directory / "disk", 64 << 20)
    list_package(cluster, cluster.directory / "disk")
