"""Honest groups admit and sign more reports than assurers accept from one group (84 per rotation).

No process fails. Thirty builders each send the permitted burst of four packages (CE 133) per core
and rotation, and another rollup sends one package per slot. In the control the bursts have two
packages, which stays below the assurers' limit.
"""

import asyncio
import contextlib
import os

from coreguard_7ca1b54f import Client
from coreguard_7ca1b54f.errors import CoreguardError

from blackbox.wire import encode_int
from support import IS_CONTROL
from support.packages import build_publish_item, dial_guarantors, measure_submission, sign_package

BUILDER_COUNT = 30
ROTATION_COUNT = 3
CORE_COUNT = 3


async def send_bursts(cluster, core, slot):
    """Sends every builder's burst to one guarantor of `core`, at the start of `slot`."""
    await asyncio.sleep(cluster.get_delay_until(slot) + 0.02)
    connections = await dial_guarantors(cluster, core, slot)

    async def send_package(builder):
        package = sign_package(cluster, [build_publish_item(os.urandom(1000))], core, builder)
        messages = [encode_int(core, 2) + package.encoding, package.extrinsic_data]
        with contextlib.suppress(CoreguardError):
            await connections[builder % 3].send_request(133, messages, 0, 0)

    builders = [*range(BUILDER_COUNT)] * (2 if IS_CONTROL else 4)
    await asyncio.gather(*map(send_package, builders))
    for connection in connections:
        connection.disconnect()


async def run_scenario(cluster):
    async with Client(cluster.load_network()) as client:

        async def submit_block(slot):
            await asyncio.sleep(cluster.get_delay_until(slot) + 0.02)
            item = build_publish_item(os.urandom(1000))
            return await measure_submission(client, sign_package(cluster, [item], 0, BUILDER_COUNT))

        start = cluster.get_next_rotation(0)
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
    cluster.sleep_until(start + 10 * ROTATION_COUNT + 70 + 0.01)
    incomplete = cluster.get_status()["incomplete_validators"]
    late_count = sum(outcome != "receipt" or seconds > 2.5 for outcome, seconds in steady)
    assert not incomplete and late_count < 3, (
        f"incomplete_validators={incomplete} 70 slots after the last rotation; {late_count} of 5 first packages of the steady rollup were late"
    )


def test_honest_group_exceeds_quota(cluster):
    cluster.start(
        retention_slots=100_000,
        horizon_epochs=4,
        validator_count=9,
        slot_ms=1000,
        builder_count=BUILDER_COUNT + 1,
    )
    asyncio.run(run_scenario(cluster))
