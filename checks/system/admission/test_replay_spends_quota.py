"""A client without any authorized key spends a rollup's quota by repeating its certified packages.

The rollup has a quota of one package per slot, and sends exactly that. In the control the other
client fetches the packages but does not send them.
"""

import asyncio
import os

from coreguard_7ca1b54f import Client
from coreguard_7ca1b54f.errors import CoreguardError, Reason, RefusedError

from blackbox.wire import encode_int
from support import IS_CONTROL, SetupError, require
from support.packages import (
    build_publish_item,
    dial_guarantors,
    fetch_recent_packages,
    measure_submission,
    sign_package,
)


async def replay_packages(connection, encodings):
    """Sends each package without its extrinsics (CE 133), again while it is `RateLimited`."""
    for encoding in encodings:
        for _ in range(2000):
            try:
                await connection.send_request(133, [encode_int(0, 2) + encoding, b""], 0, 0)
            except RefusedError as error:
                if error.reason == Reason.RATE_LIMITED:
                    await asyncio.sleep(min(error.retry_ms, 20) / 2000)
                    continue
            except CoreguardError:
                pass
            break


async def run_scenario(cluster):
    async with Client(cluster.load_network()) as rollup, Client(cluster.load_network()) as reader:

        async def submit_block(slot):
            await asyncio.sleep(cluster.get_delay_until(slot) + 0.1)
            package = sign_package(cluster, [build_publish_item(os.urandom(1000))])
            return await measure_submission(rollup, package)

        first_slot = cluster.get_next_rotation(0)
        blocks = asyncio.gather(*map(submit_block, range(first_slot, first_slot + 20)))
        await asyncio.sleep(cluster.get_delay_until(first_slot + 9) + 0.4)
        encodings = await fetch_recent_packages(cluster, reader, 0, first_slot)
        require(len(encodings) >= 9, f"only {len(encodings)} of 10 packages were fetched")
        connections = await dial_guarantors(cluster, 0, first_slot + 10)
        await asyncio.sleep(cluster.get_delay_until(first_slot + 10))
        if not IS_CONTROL:
            oldest_first = encodings[::-1]
            await asyncio.gather(*(replay_packages(each, oldest_first) for each in connections))
        results = await blocks
        for connection in connections:
            connection.disconnect()
    is_late = [outcome != "receipt" or seconds > 1.5 for outcome, seconds in results]
    if any(is_late[:10]):
        raise SetupError(f"the first rotation had late packages: {results[:10]}")
    assert sum(is_late) < 3, (
        f"{sum(is_late)} of 10 packages within the quota had no receipt within 1.5 slots of 1 s: {results[10:]}"
    )


def test_replay_spends_quota(cluster):
    cluster.start(
        retention_slots=100_000,
        horizon_epochs=4,
        slot_ms=1000,
        rotation_slots=10,
        rollup_settings="quota = { packages_per_slot = 1 }\n",
    )
    asyncio.run(run_scenario(cluster))
