"""Scripts that take the quorum away, and restore or duplicate data directories."""

import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from ..cluster import Node, start_nodes
from .load import Load

STALL_COUNT = 9


@contextmanager
def pause_nodes(nodes: list[Node]) -> Iterator[None]:
    processes = [node.process for node in nodes if node.process and node.process.poll() is None]
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    try:
        for process in processes:
            os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        yield
    finally:
        for process in processes:
            process.send_signal(signal.SIGCONT)


@contextmanager
def kill_nodes(nodes: list[Node]) -> Iterator[None]:
    for node in nodes:
        node.stop()
    try:
        yield
    finally:
        start_nodes(nodes)


def wipe_node(node: Node) -> None:
    with kill_nodes([node]):
        shutil.rmtree(node.data_directory)


def stall_quorum(load: Load) -> None:
    """Guarantees reach between R and quorum - 1 validators. Then their holders are absent while
    the others close the slot, and return afterwards."""
    cluster, profile, rng = load.cluster, load.profile, load.create_rng()
    tolerated_count = profile.validator_count - profile.quorum
    fragile_nodes = rng.sample(cluster.nodes, tolerated_count)
    for _ in range(STALL_COUNT):
        nodes = rng.sample(cluster.nodes, profile.validator_count)
        absent_count = rng.randint(tolerated_count + 1, len(nodes) - profile.recovery_threshold)
        with rng.choice([pause_nodes, kill_nodes])(nodes[:absent_count]):
            cluster.sleep_slots(rng.choice([3, 12, 24]) * rng.uniform(0.6, 1))
        with rng.choice([pause_nodes, kill_nodes])(nodes[-tolerated_count:]):
            cluster.sleep_slots(rng.uniform(0, 14))
        if rng.random() < 0.5:
            wipe_node(rng.choice(fragile_nodes))
        cluster.sleep_slots(rng.uniform(0, 4))


def sweep_holder_counts(load: Load) -> None:
    """Sends one package's shards to each number of validators from 2 to quorum - 1. The others
    start again after its distribution window. Each must end in a receipt or as expired."""
    cluster, profile = load.cluster, load.profile
    with ThreadPoolExecutor(profile.quorum) as executor:
        futures = []
        for live_count in range(2, profile.quorum):
            rotation_index = cluster.get_time() // profile.rotation_slots
            cluster.sleep_until((rotation_index + 1) * profile.rotation_slots + 0.2)
            group = cluster.run_client_command("status", "--samples", "0", "--groups").result
            indices = sorted(range(len(cluster.nodes)), key=lambda i: i not in group["groups"][0])
            with kill_nodes([cluster.nodes[index] for index in indices[live_count:]]):
                futures.append(executor.submit(load.builders.publish_file, load.create_rng(), 0, 0))
                cluster.sleep_slots(3 * profile.window_slots)
            load.check_progress("after a loss of quorum")
    for future in futures:
        future.result()


def copy_directory(source: Node, destination: Node) -> None:
    """Copies under the running process, as `cp` does, so files may vanish or be inconsistent."""
    subprocess.run(["cp", "-a", source.data_directory, destination.directory], capture_output=True)


def duplicate_directories(load: Load) -> None:
    """One validator runs twice, from a copy of its directory, and the copy later replaces the
    original. Another loses its disk repeatedly. A third is down at times, so that both count."""
    cluster, rng = load.cluster, load.create_rng()
    original, fragile, *others = rng.sample(cluster.nodes, len(cluster.nodes))
    for _ in range(4):
        clone = cluster.add_node()
        shutil.copy(original.directory / "validator.key", clone.directory)
        copy_directory(original, clone)
        cluster.sleep_slots(rng.uniform(0, 6))
        clone.start()
        load.check_progress("while a validator runs twice")
        with kill_nodes(rng.sample(others, 3)):
            cluster.sleep_slots(rng.uniform(6, 20))
            wipe_node(fragile)
        cluster.sleep_slots(rng.uniform(0, 6))
        clone.stop()
        with kill_nodes([original]):
            shutil.rmtree(original.data_directory)
            clone.data_directory.rename(original.data_directory)
        with kill_nodes(rng.sample(others, 2)):
            load.check_progress("when it needs a restored and a wiped disk")
