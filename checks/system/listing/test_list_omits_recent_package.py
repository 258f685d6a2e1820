"""A listing of recent slots omits a certified package if its only honest lister missed the push."""

import asyncio
import subprocess
import time

import coreguard

from support import IS_CONTROL
from support.mocks import MockGuarantors

SYNCED_EMPTY_PAGE = b"\1\0"
LISTING_COUNT = 120


def cut_from_peers(node, nodes):
    ports = "{ " + ", ".join(str(each.port) for each in nodes) + " }"
    rules = f"table inet faults {{ chain input {{\ntype filter hook input priority 0;\nudp sport {node.port} udp dport {ports} drop\nudp dport {node.port} udp sport {ports} drop\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


async def send_empty_page(stream):
    await stream.read_message()
    stream.write_messages([SYNCED_EMPTY_PAGE])


async def send_network_time(stream):
    stream.write_messages([2 * int(time.time() * 1000).to_bytes(8, "little")])


async def list_repeatedly(cluster, liars, from_slot):
    mocks = MockGuarantors(cluster, liars)
    mocks.handlers |= {208: send_empty_page, 234: send_network_time}
    async with mocks:
        for index in range(LISTING_COUNT):
            async with coreguard.Client(coreguard.Network.load(cluster.network_path)) as client:
                if not await client.list_packages(0, from_slot=from_slot):
                    raise AssertionError(
                        f"listing {index + 1} succeeded without the certified package"
                    )
    print(f"all {LISTING_COUNT} listings have the certified package")


def test_list_omits_recent_package(cluster):
    cluster.start(slot_ms=6000)
    if not IS_CONTROL:
        cut_from_peers(cluster.nodes[0], cluster.nodes)
    anchor_slot = cluster.submit_file(cluster.create_file(1000)).fields["anchor_slot"]
    liars = cluster.nodes[1:3]
    for node in liars:
        node.stop()
    asyncio.run(list_repeatedly(cluster, liars, anchor_slot))
