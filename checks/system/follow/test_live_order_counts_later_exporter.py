"""A live follower takes a package that arrives during its poll for an earlier exporter.

The packages of one slot each import the previous state by root, starting from Z, and export A, Z,
A. A follower that was busy polls while the third is submitted. In the control the third exports B.
"""

import asyncio
import json
import signal

import coreguard

from blackbox.wire import parse_hex
from support import BINARY, IS_CONTROL, require

CHAIN_COUNT = 24
STATES = "AZB" if IS_CONTROL else "AZA"


async def submit_chains(cluster, process):
    """Returns the hashes of the three packages of each chain, and Python's order."""
    network = coreguard.Network.load(cluster.network_path)
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    pairs, order = [], []
    async with coreguard.Client(network) as builder, coreguard.Client(network) as reader:
        follower = reader.follow_packages(coreguard.Cursor.create(network, [0]))

        async def submit_state(state, slot, parent, padding=b""):
            imports = [(parent.segments_root, 0)] if parent else []
            data = f"{state} {len(pairs)}".encode() + padding
            package = coreguard.build_package(
                network, key, 0, data, imports=imports, anchor_slot=slot
            )
            return (await builder.submit_package(package)).report

        async def read_packages(package_count):
            async with asyncio.timeout(30):
                guarantees = [await anext(follower) for _ in range(package_count)]
            order.extend(each.report.package_hash for each in guarantees)

        for index in range(CHAIN_COUNT):
            origin = await submit_state("Z", int(cluster.get_slot()), None)
            await read_packages(1)
            await asyncio.to_thread(cluster.sleep_slots, 3)
            slot = int(cluster.get_slot())
            process.send_signal(signal.SIGSTOP)
            exporter = await submit_state(STATES[0], slot, origin)
            importer = await submit_state(STATES[1], slot, exporter)
            read = asyncio.create_task(read_packages(3))
            await asyncio.sleep(0.07 + 0.003 * index)
            asyncio.get_running_loop().call_later(
                0.001 * index, process.send_signal, signal.SIGCONT
            )
            # The padding gives it another hash than the first, and the same export.
            last = await submit_state(STATES[2], slot, importer, b"\0")
            await read
            pairs.append((exporter.package_hash, importer.package_hash, last.package_hash))
        await asyncio.sleep(3)
    return pairs, order


def test_live_order_counts_later_exporter(cluster):
    cluster.start(slot_ms=500)
    log_path = cluster.directory / "follow.log"
    command = [BINARY, "follow", "--network", "network.json", "--core", 0, "--json"]
    process = cluster.spawn_process(command, log_path)
    pairs, python_order = asyncio.run(submit_chains(cluster, process))
    lines = [line for line in log_path.read_text().splitlines() if line.startswith("{")]
    cli_order = [parse_hex(json.loads(line)["package_hash"]) for line in lines]
    require(sorted(cli_order) == sorted(python_order), "the followers returned different packages")

    def is_misordered(order, exporter, importer, last):
        # If the first and the last have equal imports and exports, either may have been the source.
        exporters = [exporter] if IS_CONTROL else [exporter, last]
        return order.index(importer) < min(map(order.index, exporters))

    cli_count, python_count = (
        sum(is_misordered(order, *hashes) for hashes in pairs)
        for order in (cli_order, python_order)
    )
    assert not cli_count and not python_count, (
        f"of {CHAIN_COUNT} importers, `follow` returned {cli_count} and Python {python_count} before every package that they can have imported from"
    )
