"""Four rollups each send one package per slot to one core. One package is sent three slots after
its anchor, and must be admitted. In the control it is sent two slots after its anchor.
"""

import asyncio

from coreguard_7ca1b54f import Client

from support import IS_CONTROL, require
from support.submissions import build_block, send_package

BUILDER_COUNT = 4
DELAY_SLOTS = 2 if IS_CONTROL else 3


async def submit_delayed(cluster, client, anchor_slot):
    """Returns the error of the first attempt, or None if that is admitted."""
    package = build_block(cluster, client, 0, anchor_slot)
    await asyncio.to_thread(cluster.sleep_until, anchor_slot + DELAY_SLOTS + 0.4)
    error = await send_package(cluster, client, package)
    await client.submit_package(package, timeout_secs=60)
    print(f"the receipt came {cluster.get_slot() - anchor_slot:.1f} slots after the anchor")
    return error


async def run_rollups(cluster):
    first_slot = cluster.get_next_rotation()
    delayed_slot = first_slot + 25
    async with Client(cluster.load_network()) as client:
        delayed = asyncio.create_task(submit_delayed(cluster, client, delayed_slot))
        for slot in range(first_slot, delayed_slot + 14):
            await asyncio.to_thread(cluster.sleep_until, slot + 0.1)
            for index in range(slot == delayed_slot, BUILDER_COUNT):
                package = build_block(cluster, client, index, slot)
                error = await send_package(cluster, client, package)
                require(not error, f"rollup {index} was refused in slot {slot}: {error!r}")
        error = await delayed
    assert not error, f"a package that is {DELAY_SLOTS} slots late has the error {error!r}"


def test_delayed_package_rate_limited(cluster):
    cluster.start(builder_count=BUILDER_COUNT)
    asyncio.run(run_rollups(cluster))
