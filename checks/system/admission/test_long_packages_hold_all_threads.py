"""Four long packages take all refine threads, so a builder that has used no CPU time gets none.

Four builders of one core send one long package each. In the control only three do, which occupies
as many CPUs.
"""

import asyncio
import contextlib
import os

from coreguard_7ca1b54f import Client
from coreguard_7ca1b54f.errors import CoreguardError

from blackbox.wire import compute_hash, encode_int
from support import IS_CONTROL, SetupError
from support.packages import (
    build_item,
    build_publish_item,
    dial_guarantors,
    measure_submission,
    sign_package,
)
from support.pvm import (
    A0,
    call_host,
    encode_code,
    encode_immediate,
    encode_program,
    load_immediate,
    return_output,
)


def build_long_program():
    """Returns a program that spends its gas on loads in an inner machine, for tens of seconds."""
    loop = [bytes([58, index % 12]) + encode_immediate(0x20FFC) for index in range(240)]
    inner = encode_code([*loop, bytes([40]) + encode_immediate(-sum(map(len, loop)))])
    set_gas = [load_immediate(A0, 4_900_000_000), bytes([62, A0]) + encode_immediate(0x30000)]
    outer = [
        *call_host(9, 0x10000, len(inner), 0),
        *call_host(12, 0, 32, 2, 2),
        *set_gas,
        *call_host(13, 0, 0x30000),
        *return_output(0, 0),
    ]
    return encode_program(encode_code(outer), inner, heap_pages=1)


async def run_scenario(cluster):
    async with Client(cluster.load_network()) as client:

        def submit_block():
            item = build_publish_item(os.urandom(1000))
            return measure_submission(client, sign_package(cluster, [item], builder=4))

        if (await submit_block())[0] != "receipt":
            raise SetupError("the idle network gave no receipt")
        first_slot = cluster.get_next_rotation(0)
        await asyncio.sleep(cluster.get_delay_until(first_slot))
        connections = await dial_guarantors(cluster, 0, first_slot)
        blob = build_long_program()
        item = build_item(compute_hash(blob), [blob], gas=5 * 10**9)
        for builder in range(3 if IS_CONTROL else 4):
            package = sign_package(cluster, [item], builder=builder)
            messages = [encode_int(0, 2) + package.encoding, package.extrinsic_data]
            with contextlib.suppress(CoreguardError):
                await connections[0].send_request(133, messages, 0, 0)
        submissions = []
        for slot in range(first_slot + 1, first_slot + 5):
            await asyncio.sleep(cluster.get_delay_until(slot) + 0.02)
            submissions.append(asyncio.create_task(submit_block()))
        results = await asyncio.gather(*submissions)
        for connection in connections:
            connection.disconnect()
    late_count = sum(outcome != "receipt" or seconds > 4 for outcome, seconds in results)
    assert late_count < 2, (
        f"{late_count} of 4 small packages of the other builder took over two slots of 2 s: {results}"
    )


def test_long_packages_hold_all_threads(cluster):
    cluster.start(
        retention_slots=100_000, horizon_epochs=4, slot_ms=2000, rotation_slots=12, builder_count=5
    )
    asyncio.run(run_scenario(cluster))
