"""Four rollups on one core each send one package per slot, which is within `bytes_per_slot`.

The desired state sets `bytes_per_slot = 200000`, and each package is charged about 86% of that.
No guarantor may refuse such a first package as `RateLimited`. In the control, the budget has its
default value.
"""

import asyncio
import os

from coreguard import Network, build_package, load_key

from support import IS_CONTROL, direct_uploads, require

BUILDER_COUNT = 4
FILE_LEN = 80_000
BYTES_PER_SLOT = 200_000
SLOT_COUNT = 20


async def submit_packages(cluster, first_slot):
    network = Network.load(cluster.network_path)
    keys = [load_key(cluster.directory / f"builder-{i}.key") for i in range(BUILDER_COUNT)]
    endpoint = direct_uploads.create_client_endpoint(cluster)

    async def submit_package(slot, key):
        await asyncio.sleep(cluster.get_delay_until(slot + 0.2))
        package = build_package(network, key, 0, os.urandom(FILE_LEN), anchor_slot=slot)
        guarantors = cluster.get_guarantors(0, slot)
        copies = [direct_uploads.send_direct_copy(endpoint, node, package) for node in guarantors]
        return slot - first_slot, await asyncio.gather(*copies)

    slots = range(first_slot, first_slot + SLOT_COUNT)
    return await asyncio.gather(*(submit_package(slot, key) for slot in slots for key in keys))


def test_lower_budget_refuses_first_package(cluster):
    state_header = "" if IS_CONTROL else f"bytes_per_slot = {BYTES_PER_SLOT}\n"
    cluster.start(builder_count=BUILDER_COUNT, state_header=state_header)
    results = asyncio.run(submit_packages(cluster, cluster.get_next_rotation()))
    require(results[0][1] == [None] * 3, f"the first package was not guaranteed: {results[0]}")
    refused_slots = [
        slot for slot, reasons in results if direct_uploads.RATE_LIMITED_REASON in reasons
    ]
    assert not refused_slots, (
        f"{len(refused_slots)} of {len(results)} first packages were refused as RateLimited, in the slots {refused_slots}"
    )
