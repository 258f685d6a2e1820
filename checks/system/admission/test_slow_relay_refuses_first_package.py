"""One of nine validators has a slow link, and relays for its row. Two rollups each send one small
package per slot to idle guarantors, who must admit them. In the control, no link is slow.
"""

import asyncio
import os

from coreguard_7ca1b54f import Client, RefusedError, build_package, load_key

from blackbox.wire import encode_int
from support import IS_CONTROL
from support.delay_proxies import DelayProxies

SLOT_COUNT = 7
ONE_WAY_DELAY_SECS = 1.2


async def send_package(client, guarantor, package):
    """Sends CE 133. Returns the refusal, or None if `package` is admitted."""
    messages = [encode_int(package.core, 2) + package.encoding, package.extrinsic_data]
    try:
        await client._peers.query_validator(
            guarantor, lambda connection, _: connection.send_request(133, messages, 0, 0)
        )
    except RefusedError as error:
        return error


async def send_packages(cluster):
    network, refusals = cluster.load_network(), []
    keys = [load_key(cluster.directory / f"builder-{index}.key") for index in range(2)]
    first_slot = int(cluster.get_slot()) + 2
    core = next(core for core in range(3) if 0 not in network.get_guarantors(core, first_slot))
    # This guarantor sends the shards of row 0.
    (index, guarantor), *_ = network.get_guarantors(core, first_slot).items()
    async with Client(network) as client:
        for slot in range(first_slot, first_slot + SLOT_COUNT):
            await asyncio.to_thread(cluster.sleep_until, slot + 0.05)
            for key in keys:
                package = build_package(network, key, core, os.urandom(100), anchor_slot=slot)
                if error := await send_package(client, guarantor, package):
                    refusals.append(f"slot {slot}, validator {index}: {error}")
    assert not refusals, f"{len(refusals)} of {2 * SLOT_COUNT} first packages refused: {refusals}"


def test_slow_relay_refuses_first_package(cluster):
    proxies = DelayProxies('shard_relay = "always"')
    cluster.start(
        validator_count=9,
        slot_ms=6000,
        rotation_slots=30,
        builder_count=2,
        prepare_nodes=proxies.prepare_nodes,
    )
    proxies.delay_secs[cluster.nodes[0].port] = 0 if IS_CONTROL else ONE_WAY_DELAY_SECS
    asyncio.run(send_packages(cluster))
