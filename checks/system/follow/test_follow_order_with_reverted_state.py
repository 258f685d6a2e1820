"""Followers return an importer before its only exporter if it restores an earlier state."""

import asyncio
import json

import coreguard

from support import IS_CONTROL, require

PAIR_COUNT = 14


async def submit_pairs(cluster):
    """Returns the hashes of each exporter and its importer, and the Python follower's order."""
    network = coreguard.Network.load(cluster.network_path)
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    async with coreguard.Client(network) as client:

        async def submit_state(state, slot, parent):
            imports = [(parent.segments_root, 0)] if parent else []
            package = coreguard.build_package(
                network, key, 0, state.encode(), imports=imports, anchor_slot=slot
            )
            return (await client.submit_package(package)).report

        pairs, importer = [], await submit_state("empty queue", int(cluster.get_slot()), None)
        for index in range(PAIR_COUNT):
            await asyncio.sleep(cluster.slot_ms / 1000)
            slot = int(cluster.get_slot())
            exporter = await submit_state(f"queue with job {index}", slot, importer)
            state = f"empty queue {index}" if IS_CONTROL else "empty queue"
            importer = await submit_state(state, slot, exporter)
            pairs.append((exporter.package_hash, importer.package_hash))
        follower = client.follow_packages(coreguard.Cursor.create(network, [0]))
        async with asyncio.timeout(30):
            guarantees = [await anext(follower) for _ in range(2 * PAIR_COUNT + 1)]
        return pairs, [each.report.package_hash for each in guarantees]


def test_follow_order_with_reverted_state(cluster):
    cluster.start()
    pairs, python_order = asyncio.run(submit_pairs(cluster))
    lines = cluster.run_client("follow", "--core", 0, timeout_secs=6).stdout.splitlines()
    cli_order = [bytes.fromhex(json.loads(line)["package_hash"][2:]) for line in lines]
    require(sorted(cli_order) == sorted(python_order), "the followers returned different packages")
    cli_count, python_count = (
        sum(order.index(importer) < order.index(exporter) for exporter, importer in pairs)
        for order in (cli_order, python_order)
    )
    assert not cli_count and (not python_count), (
        f"of {PAIR_COUNT} importers, `follow` returned {cli_count} and Python {python_count} before the only package that exports their import"
    )
