"""An idle core lists four rollups. One of them sends four packages in the first slot of a rotation,
and none may be refused. With --control it sends them two slots later."""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from coreguard import Client, Network
from harness import IS_CONTROL, run_script
from submissions import build_block, send_package


async def send_burst(cluster):
    slot = cluster.get_next_rotation() + (2 if IS_CONTROL else 0)
    async with Client(Network.load(cluster.network_path)) as client:
        packages = [build_block(cluster, client, 0, slot) for _ in range(4)]
        await asyncio.to_thread(cluster.sleep_until, slot + 0.1)
        errors = [await send_package(cluster, client, package) for package in packages]
    return any(errors), f"the errors of four packages on an idle core: {errors}"


def run_scenario(cluster):
    cluster.start(builder_count=4)
    return asyncio.run(send_burst(cluster))


run_script(run_scenario)
