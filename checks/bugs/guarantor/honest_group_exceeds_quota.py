"""Honest groups admit and sign more reports than assurers accept from one group (84 per rotation).

No process fails. Thirty builders each send the permitted burst of four packages (CE 133) per core
and rotation, and another rollup sends one package per slot. With --control the bursts have two
packages, which stays below the assurers' limit.
"""

import asyncio
import contextlib
import json
import os

from coreguard import Client
from coreguard.codec import encode_int
from coreguard.errors import CoreguardError
from harness import (
    IS_CONTROL,
    build_publish_item,
    dial_guarantors,
    measure_submission,
    run_scenario,
    start_cluster,
)

BUILDER_COUNT = 30
ROTATION_COUNT = 3
CORE_COUNT = 3


async def send_bursts(cluster, core, slot):
    """Sends every builder's burst to one guarantor of `core`, at the start of `slot`."""
    await asyncio.sleep(cluster.get_delay_until(slot) + 0.02)
    connections = await dial_guarantors(cluster, core, slot)

    async def send_package(builder):
        package = cluster.build_package([build_publish_item(os.urandom(1000))], core, builder)
        messages = [encode_int(core, 2) + package.encoding, package.extrinsic_data]
        with contextlib.suppress(CoreguardError):
            await connections[builder % 3].send_request(133, messages, 0, 0)

    builders = [*range(BUILDER_COUNT)] * (2 if IS_CONTROL else 4)
    await asyncio.gather(*map(send_package, builders))
    for connection in connections:
        connection.disconnect()


async def run_test():
    with start_cluster(validator_count=9, slot_ms=1000, builder_count=BUILDER_COUNT + 1) as cluster:
        async with Client(cluster.network) as client:

            async def submit_block(slot):
                await asyncio.sleep(cluster.get_delay_until(slot) + 0.02)
                item = build_publish_item(os.urandom(1000))
                return await measure_submission(
                    client, cluster.build_package([item], 0, BUILDER_COUNT)
                )

            start = cluster.get_next_rotation()
            steady = asyncio.gather(*(submit_block(start + offset) for offset in range(2, 7)))
            await asyncio.gather(
                *(
                    send_bursts(cluster, core, start + 10 * index + core)
                    for index in range(ROTATION_COUNT)
                    for core in range(CORE_COUNT)
                )
            )
            steady = await steady
        print("steady rollup:", steady)
        # Every anchor slot is settled 21 slots after it.
        cluster.wait_for_slot(start + 10 * ROTATION_COUNT + 70)
        incomplete = json.loads(cluster.run_client("status", "--json").stdout)[
            "incomplete_validators"
        ]
        late_count = sum(outcome != "receipt" or seconds > 2.5 for outcome, seconds in steady)
        return bool(incomplete) or late_count >= 3, (
            f"incomplete_validators={incomplete} 70 slots after the last rotation; "
            f"{late_count} of 5 first packages of the steady rollup were late"
        )


run_scenario(run_test)
