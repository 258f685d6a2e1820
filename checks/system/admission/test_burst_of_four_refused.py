"""An idle core lists four rollups. One of them sends four packages in the first slot of a rotation,
and none may be refused. In the control it sends them two slots later.
"""

import asyncio

from coreguard_7ca1b54f import Client

from support import IS_CONTROL
from support.submissions import build_block, send_package


async def send_burst(cluster):
    slot = cluster.get_next_rotation() + (2 if IS_CONTROL else 0)
    async with Client(cluster.load_network()) as client:
        packages = [build_block(cluster, client, 0, slot) for _ in range(4)]
        await asyncio.to_thread(cluster.sleep_until, slot + 0.1)
        errors = [await send_package(cluster, client, package) for package in packages]
    assert not any(errors), f"the errors of four packages on an idle core: {errors}"


def test_burst_of_four_refused(cluster):
    cluster.start(builder_count=4)
    asyncio.run(send_burst(cluster))
