"""Scripts that starve validators of CPU time, and send signals to their PVM workers."""

import os
import random
import signal
from contextlib import suppress
from pathlib import Path

from ..cluster import Cluster, Node
from .load import Load, poll_until
from .outages import kill_nodes

# About 80 ms of CPU time.
MILLION_ROUNDS = 1_000_000
READER_COUNT = 48
WORKER_SIGNALS = (
    *[signal.SIGKILL, signal.SIGTERM, signal.SIGSEGV, signal.SIGILL, signal.SIGBUS],
    *[signal.SIGFPE, signal.SIGTRAP, signal.SIGSYS, signal.SIGSTOP, signal.SIGCONT],
)


def restrict_cpus(cluster: Cluster) -> None:
    """Makes each three validators share one CPU."""
    cpus = random.sample(sorted(os.sched_getaffinity(0)), cluster.profile.core_count)
    for index, node in enumerate(cluster.nodes):
        node.command_prefix = ["taskset", "--cpu-list", str(cpus[index // 3])]


def overload_validators(load: Load) -> None:
    cluster, builders = load.cluster, load.builders
    crowd = [
        (builders.fetch_random_file, READER_COUNT, 1),
        (load.gateways.get_random_input, READER_COUNT // 2, 1),
    ]
    with load.repeat_actions(*crowd):
        cluster.sleep_slots(10)
        load.check_progress("beside a crowd of readers")
    with load.repeat_actions(
        (lambda rng: builders.submit_program(rng, rng.randint(1, 8) * MILLION_ROUNDS), 12, 0.5)
    ):
        cluster.sleep_slots(15)
        with kill_nodes([load.rng.choice(cluster.nodes)]):
            cluster.sleep_slots(10)
        cluster.sleep_slots(15)
        cores = load.get_status().get("overloaded_cores", [])
    name = "status: overload cancels refines, and is reported"
    load.record_observation(name, any(core["cancelled_count"] for core in cores), cores)


def find_worker_pids(node: Node) -> list[int]:
    """A validator's only child processes are its PVM workers."""
    pids: list[int] = []
    if process := node.process:
        with suppress(FileNotFoundError, ProcessLookupError):
            for path in Path(f"/proc/{process.pid}/task").glob("*/children"):
                pids += map(int, path.read_text().split())
    return pids


def is_running(pid: int) -> bool:
    with suppress(FileNotFoundError, ProcessLookupError):
        return "State:\tZ" not in Path(f"/proc/{pid}/status").read_text()
    return False


def disrupt_workers(load: Load) -> None:
    """All workers get the same signal at once, so that two guarantors could sign its effect."""
    cluster, rng = load.cluster, load.create_rng()
    signal_counts = dict.fromkeys(WORKER_SIGNALS, 0)

    def signal_workers(rng: random.Random) -> None:
        number = min(WORKER_SIGNALS, key=lambda item: signal_counts[item] + rng.random())
        for node in cluster.nodes:
            for pid in find_worker_pids(node):
                with suppress(ProcessLookupError):
                    os.kill(pid, number)
                    signal_counts[number] += 1

    with load.repeat_actions(
        (lambda rng: load.builders.submit_program(rng, rng.randint(1, 3) * MILLION_ROUNDS), 4, 1)
    ):
        with load.repeat_actions((signal_workers, 1, 0.5)):
            cluster.sleep_slots(80)
        for node in rng.sample(cluster.nodes, 3):
            pids = wait_for_workers(node)
            with kill_nodes([node]):
                check_workers_exit(load, pids)
            cluster.sleep_slots(4)
    name = "workers: every signal was delivered"
    load.record_observation(name, all(signal_counts.values()), signal_counts)
    check_workers_exit(load, [pid for node in cluster.nodes for pid in find_worker_pids(node)])


def wait_for_workers(node: Node) -> list[int]:
    poll_until(lambda: find_worker_pids(node), 10)
    return find_worker_pids(node)


def check_workers_exit(load: Load, pids: list[int]) -> None:
    has_exited = poll_until(lambda: not any(map(is_running, pids)), 20)
    load.record_observation("workers: none outlives its validator or package", has_exited, pids)
