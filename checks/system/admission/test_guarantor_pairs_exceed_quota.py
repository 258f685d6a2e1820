"""A rollup with a quota of one package per slot sends each package to one guarantor over CE 252,
and names one co-guarantor with which that is to share it.

It cycles through the three pairs of the group, so each guarantor counts two thirds of its packages.
The operator guide bounds the stored packages by 1.7 times the quota with rotations of 10 slots. In
the control, it names both co-guarantors.
"""

import asyncio
import itertools
import os

from coreguard import Client, Network, build_package, load_key

from support import IS_CONTROL, direct_uploads, require

ROTATION_SLOTS = 10
ROTATION_COUNT = 3
MAX_QUOTA_FACTOR = 1.7


async def submit_packages(cluster, first_slot, end_slot):
    network = Network.load(cluster.network_path)
    key = load_key(cluster.directory / "builder-0.key")
    endpoint = direct_uploads.create_client_endpoint(cluster)
    for node in cluster.nodes:
        await endpoint.connect_address(node.address)
    await asyncio.sleep(cluster.get_delay_until(first_slot))
    for package_index in itertools.count():
        reason = direct_uploads.RATE_LIMITED_REASON
        while reason == direct_uploads.RATE_LIMITED_REASON:
            if (slot := int(cluster.get_slot())) >= end_slot:
                return
            group = cluster.get_guarantors(0, slot)
            lead, *others = (group[(package_index + offset) % 3] for offset in range(3))
            package = build_package(network, key, 0, os.urandom(1000), anchor_slot=slot)
            receivers = others if IS_CONTROL else others[:1]
            reason = await direct_uploads.send_direct_copy(endpoint, lead, package, receivers)
            await asyncio.sleep(0.02)


async def count_certified_packages(cluster, first_slot):
    async with Client(Network.load(cluster.network_path)) as client:
        guarantees = await client.list_packages(0, from_slot=first_slot)
        for each in guarantees:
            await client.collect_receipt(getattr(each, "guarantee", each))
        return len(guarantees)


def test_guarantor_pairs_exceed_quota(cluster):
    cluster.start(
        slot_ms=2000,
        rotation_slots=ROTATION_SLOTS,
        rollup_settings="quota = { packages_per_slot = 1 }\n",
    )
    first_slot, slot_count = cluster.get_next_rotation(), ROTATION_COUNT * ROTATION_SLOTS
    asyncio.run(submit_packages(cluster, first_slot, first_slot + slot_count))
    cluster.sleep_slots(3)
    package_count = asyncio.run(count_certified_packages(cluster, first_slot))
    print(f"{package_count} packages have receipts in {slot_count} slots")
    require(package_count >= slot_count, f"only {package_count} packages were certified")
    assert package_count <= MAX_QUOTA_FACTOR * slot_count, (
        f"{package_count} packages got receipts in {slot_count} slots with packages_per_slot = 1, which is {package_count / slot_count:.2f} times the quota"
    )
