"""Measures what a validator stores for each small package, and for each byte of a large file."""

import argparse
import asyncio
import os
import signal
import tempfile
from pathlib import Path

import coreguard

from support import require_within
from support.cluster import Cluster, Node

BLOCK_BYTES = 1_000
FILE_BYTES = 12_607_488
MAX_IN_FLIGHT = 4
HEAD_FIELDS_BYTES = 20 + 153


def measure_content(paths: list[Path]) -> int:
    """Omits the zeros that are written ahead of appends."""
    return sum(len(path.read_bytes().rstrip(b"\0")) for path in paths)


def measure_entries(section: bytes) -> dict[str, float]:
    """Returns the mean lengths of the parts of the entries in `section`, which has no overlap."""
    salt, offset = section[84:92], 12_288
    totals = dict.fromkeys(["head", "guarantee", "proof", "checksums", "padding", "shard"], 0)
    entry_count = commit_count = 0
    while (start := section.find(salt, offset)) >= 0:
        head_len = 20 + int.from_bytes(section[start + 8 : start + 12])
        proof_len, bundle_len, segments_len = (
            int.from_bytes(section[field : field + 4])
            for field in range(start + 157, start + 169, 4)
        )
        lens = {
            "head": HEAD_FIELDS_BYTES,
            "guarantee": head_len - HEAD_FIELDS_BYTES,
            "proof": proof_len,
            "checksums": 4 + 4 * -(-segments_len // 1024),
            "padding": start - offset,
            "shard": bundle_len + segments_len,
        }
        totals = {name: total + lens[name] for name, total in totals.items()}
        offset += sum(lens.values())
        entry_count, commit_count = entry_count + 1, commit_count + (section[start + 156] & 1)
    means = {name: total / entry_count for name, total in totals.items()}
    return {**means, "entries": entry_count, "entries_per_commit": entry_count / commit_count}


async def submit_chains(cluster: Cluster, block_count: int) -> None:
    key = coreguard.load_key(cluster.directory / "builder-0.key")

    async def submit_chain(client: coreguard.Client, core: int) -> None:
        async with coreguard.ChainSubmitter(
            client, key, core, max_in_flight=MAX_IN_FLIGHT
        ) as chain:
            for index in range(block_count):
                imports = [0] if index else []
                block = await chain.submit_block(os.urandom(BLOCK_BYTES), parent_imports=imports)
            await block

    async with coreguard.Client(coreguard.Network.load(cluster.network_path)) as client:
        await asyncio.gather(*(submit_chain(client, core) for core in range(cluster.core_count)))


def measure_small_packages(cluster: Cluster, block_count: int) -> None:
    asyncio.run(submit_chains(cluster, block_count))
    # The ledger certifies the last packages, and their events are flushed.
    cluster.sleep_slots(25)
    node, package_count = cluster.nodes[0], block_count * cluster.core_count
    node.stop(signal.SIGTERM)
    data = node.data_directory
    print(f"packages={package_count}")
    for name, value in measure_entries((data / "sections/00000001").read_bytes()).items():
        print(f"{name}={value:.1f}")
    for pattern in ["index/*", "ledger/events-*", "state/parent-packages-*"]:
        print(f"{pattern}={measure_content(list(data.glob(pattern))) / package_count:.1f}")
    cluster.start_nodes([node])


def measure_large_files(cluster: Cluster, file_count: int) -> None:
    def sum_metric(name: str) -> float:
        return sum(node.get_metric(name) for node in cluster.nodes)

    names = ["store_records", "store_bytes", "sent_bytes_total"]
    start = {name: sum_metric(name) for name in names}
    for index in range(file_count):
        path = cluster.create_file(FILE_BYTES)
        cluster.submit_file(path, core=index % cluster.core_count).require_success()
        path.unlink()
    expected_count = start["store_records"] + file_count * len(cluster.nodes)
    require_within(lambda: sum_metric("store_records") >= expected_count, 120, "all shards")
    for name in names[1:]:
        ratio = (sum_metric(name) - start[name]) / (file_count * FILE_BYTES)
        print(f"{name} per published byte={ratio:.3f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--validators", type=int, required=True)
    parser.add_argument("--slot-ms", type=int, default=1000)
    parser.add_argument("--blocks", type=int, default=0, help="in the chain of each core")
    parser.add_argument("--files", type=int, default=0, help="of the maximum size")
    parser.add_argument("--plain", action="store_true", help="without publish-transposed")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="coreguard-") as directory:
        cluster = Cluster(Path(directory))
        ledger_capacity = 4096 * arguments.slot_ms // 1000 // (arguments.validators // 3)
        header = f"packages_per_slot = {min(512, max(48, ledger_capacity))}\n"
        header += 'programs = ["publish"]\n' * arguments.plain
        try:
            cluster.create_network(arguments.validators, arguments.slot_ms, state_header=header)
            for node in cluster.nodes:
                node.start()
            require_within(lambda: all(map(Node.is_ready, cluster.nodes)), 180, "the start")
            cluster.sleep_slots(2)
            if arguments.blocks:
                measure_small_packages(cluster, arguments.blocks)
            if arguments.files:
                measure_large_files(cluster, arguments.files)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
