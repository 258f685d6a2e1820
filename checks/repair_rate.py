"""Measures repair on loopback, after a third of the validators have missed some packages.

They then restart a second time with nothing to repair. The traffic and CPU time of that restart,
over the same duration, are subtracted.
"""

import argparse
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import coreguard_7ca1b54f as old_client

from support import require, require_within
from support.cluster import Cluster, Node

START_TIMEOUT_SECS = 180
POOL = ThreadPoolExecutor(16)


def sum_metric(nodes: list[Node], name: str) -> float:
    return sum(POOL.map(lambda node: node.get_metric(name) or 0, nodes))


def sum_cpu_secs(nodes: list[Node]) -> float:
    stats = (Path(f"/proc/{node.process.pid}/stat").read_text().split() for node in nodes)
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def submit_packages(cluster: Cluster, absent: list[Node], count: int, size: int) -> list[Path]:
    """Submits `count` files, at most one per slot to each core with two running guarantors."""
    paths: list[Path] = []
    network = cluster.load_network()
    while len(paths) < count:
        cluster.sleep_until(slot := int(cluster.get_slot()) + 1)
        groups = enumerate(network.get_guarantors(core, slot) for core in range(cluster.core_count))
        cores = [core for core, group in groups if sum(i < len(absent) for i in group) < 2]
        files = {core: cluster.create_file(size) for core in cores[: count - len(paths)]}
        results = POOL.map(lambda item: cluster.submit_file(item[1], core=item[0]), files.items())
        for path, result in zip(files.values(), results, strict=True):
            path.unlink()
            paths += [path] * (result.status == 0)
    return paths


def restart_nodes(
    cluster: Cluster, absent: list[Node], min_secs: float, timeout_secs: float
) -> tuple[float, float, float]:
    """Returns the time until `absent` are whole, and all validators' bytes sent and CPU time."""
    others = cluster.nodes[len(absent) :]
    start_bytes, start_cpu_secs = sum_metric(others, "sent_bytes_total"), sum_cpu_secs(others)
    start_time, incomplete = time.monotonic(), absent
    for node in absent:
        node.start()
    while incomplete and time.monotonic() - start_time < timeout_secs:
        time.sleep(1)
        are_whole = POOL.map(Node.is_whole, incomplete)
        incomplete = [node for node, is_whole in zip(incomplete, are_whole) if not is_whole]  # noqa: B905
    elapsed_secs = time.monotonic() - start_time
    time.sleep(max(0, min_secs - elapsed_secs))
    cpu_secs = sum_cpu_secs(cluster.nodes) - start_cpu_secs
    return elapsed_secs, sum_metric(cluster.nodes, "sent_bytes_total") - start_bytes, cpu_secs


def measure_case(cluster: Cluster, count: int, size: int, timeout_secs: float) -> None:
    absent = cluster.nodes[: len(cluster.nodes) // 3 - 1]

    def stop_absent() -> None:
        for node in absent:
            node.stop()
        # Peers notice that, and end their scatters.
        cluster.sleep_slots(2)

    stop_absent()
    paths = submit_packages(cluster, absent, count, size)
    cluster.sleep_slots(3)
    elapsed_secs, sent_bytes, cpu_secs = restart_nodes(cluster, absent, 0, timeout_secs)
    missing_count = sum_metric(absent, "missing_shards")
    shard_count = len(paths) * len(absent) - missing_count
    shard_bytes = sum_metric(absent, "restored_bytes_total")
    require(shard_bytes > 0, "no shard was restored")
    stop_absent()
    idle_secs, idle_bytes, idle_cpu_secs = restart_nodes(
        cluster, absent, elapsed_secs, elapsed_secs
    )

    receipt = Path(f"{paths[0]}.receipt").read_bytes()
    guarantee = old_client.verify_receipt(cluster.load_network(), receipt).guarantee
    restored_bytes = shard_bytes + shard_count * len(guarantee.encode())
    print(
        f"validators={len(cluster.nodes)} packages={len(paths)}x{size} missing={missing_count:.0f} "
        f"whole_secs={elapsed_secs:.1f} (idle {idle_secs:.1f}) "
        f"restored_mb={restored_bytes / 1e6:.1f} "
        f"sent_mb={sent_bytes / 1e6:.0f} (idle {idle_bytes / 1e6:.0f}) "
        f"cpu_secs={cpu_secs:.0f} (idle {idle_cpu_secs:.0f}) "
        f"bytes_per_byte={(sent_bytes - idle_bytes) / restored_bytes:.2f} "
        f"cpu_ns_per_byte={(cpu_secs - idle_cpu_secs) * 1e9 / restored_bytes:.0f}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--validators", type=int, required=True)
    parser.add_argument("--timeout-secs", type=float, default=150, help="of each repair")
    parser.add_argument("--other-binary", help="runs the two thirds that stay up")
    parser.add_argument("cases", nargs="+", metavar="COUNTxBYTES", help="files to submit")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="coreguard-") as directory:
        cluster = Cluster(Path(directory))
        try:
            cluster.create_network(arguments.validators, slot_ms=6000)
            for node in cluster.nodes:
                node.write_config("cache_mib = 0")
                is_other = node.number >= arguments.validators // 3 - 1
                node.start(arguments.other_binary if is_other else None)
            require_within(
                lambda: all(map(Node.is_ready, cluster.nodes)), START_TIMEOUT_SECS, "the start"
            )
            for case in arguments.cases:
                count, size = map(int, case.split("x"))
                measure_case(cluster, count, size, arguments.timeout_secs)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
