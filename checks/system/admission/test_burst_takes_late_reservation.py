"""On an otherwise idle core, a rollup sends four packages in the first slot of a rotation. Its only
package of the slot two before then arrives, and must be admitted. In the control that happens
three slots later.
"""

import asyncio

from coreguard_7ca1b54f import Client

from support import IS_CONTROL, require
from support.submissions import build_block, send_package


async def send_packages(cluster):
    slot = cluster.get_next_rotation(3) + (3 if IS_CONTROL else 0)
    async with Client(cluster.load_network()) as client:
        packages = [build_block(cluster, client, 0, slot - age) for age in (0, 0, 0, 0, 2)]
        await asyncio.to_thread(cluster.sleep_until, slot + 0.1)
        errors = [await send_package(cluster, client, package) for package in packages]
    require(not any(errors[:4]), f"the burst was refused: {errors}")
    assert not errors[4], f"the error of the only package with anchor slot {slot - 2}: {errors[4]}"


def test_burst_takes_late_reservation(cluster):
    cluster.start(slot_ms=3000)
    asyncio.run(send_packages(cluster))
