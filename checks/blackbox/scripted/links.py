"""Scripts in which shards of the size of batch streams cross faulty links."""

import json
import random
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import asdict
from functools import partial
from pathlib import Path

from ..cluster import Cluster
from ..proxy import Conditions
from ..run import run_concurrently
from .load import Load
from .outages import kill_nodes, pause_nodes
from .trace import Work

READ_WITHOUT_THIRD = "P2 every receipt reads back with a third down"
LISTEN_PORT_OFFSET = 1_000
# With R = 4, their shards range from a few datagrams to just above the limit of a batch stream.
FILE_LENS = range(20_000, 1_100_000)
PHASES = {
    "after the path MTU shrinks to 1,400": Conditions(max_payload_len=1_400),
    "with 5% loss": Conditions(loss_share=0.05, max_payload_len=1_400),
    "with duplicates, replays and reordering": Conditions(
        duplicate_share=0.2, replay_share=0.1, reorder_share=0.3, max_payload_len=1_400
    ),
    "after every NAT mapping changes": Conditions(max_payload_len=1_400, is_rebinding=True),
    "with all link faults and an MTU of 1,200": Conditions(
        *(0.03, 0.05, 0.02, 0.02, 0.1), max_payload_len=1_200
    ),
}
BATCH_FAULTS = ("oversize", "lost", "corrupted", "reordered", "duplicated", "replayed")
INTERFACE_MTUS = (9_000, 1_500, 65_536, 1_280)


def publish_medium_files(load: Load) -> AbstractContextManager[None]:
    def publish_file(rng: random.Random) -> None:
        load.builders.publish_file(rng, kill_share=0, byte_count=rng.choice(FILE_LENS))

    return load.repeat_actions((publish_file, load.profile.core_count, 2))


def interrupt_validators(load: Load) -> None:
    """Pauses and then kills as many validators as receipts tolerate."""
    cluster, rng = load.cluster, load.create_rng()
    for interrupt_nodes in pause_nodes, kill_nodes:
        cluster.sleep_slots(rng.uniform(1, 3))
        with interrupt_nodes(rng.sample(cluster.nodes, len(cluster.nodes) - load.profile.quorum)):
            cluster.sleep_slots(rng.uniform(1, 5))


def read_works(load: Load, works: list[Work]) -> None:
    fetch_file = partial(load.builders.fetch_by_receipt, purpose=READ_WITHOUT_THIRD)
    run_concurrently([partial(fetch_file, work) for work in works], 16)


def read_without_third(load: Load) -> None:
    works = load.builders.find_certified()
    with kill_nodes(load.rng.sample(load.cluster.nodes, load.profile.core_count)):
        read_works(load, works)


def move_listen_ports(cluster: Cluster) -> None:
    for node in cluster.nodes:
        node.write_config(f"{cluster.host}:{node.port + LISTEN_PORT_OFFSET}")


@contextmanager
def run_proxies(load: Load) -> Iterator[list[subprocess.Popen[bytes]]]:
    """Each validator's published address is that of a proxy, so every connection crosses one."""
    processes = [
        subprocess.Popen(
            [
                *[sys.executable, "-m", "blackbox.proxy", node.address],
                *[f"{load.cluster.host}:{node.port + LISTEN_PORT_OFFSET}", str(load.rng.random())],
            ],
            cwd=Path(__file__).parents[2],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )
        for node in load.cluster.nodes
    ]
    try:
        yield processes
    finally:
        counters: Counter[str] = Counter()
        for process in processes:
            counters.update(json.loads(process.communicate()[0]))
        load.trace.figures |= {name: counters[name] for name in sorted(counters) if "batch" in name}
        for fault in BATCH_FAULTS:
            is_hit = counters[f"batch datagrams {fault}"] > 0
            load.record_observation("links: each fault hit batch datagrams", is_hit, fault)


def set_conditions(proxies: list[subprocess.Popen[bytes]], conditions: Conditions) -> None:
    for process in proxies:
        assert process.stdin
        process.stdin.write(json.dumps(asdict(conditions)).encode() + b"\n")


def degrade_links(load: Load) -> None:
    def run_phases(load: Load) -> None:
        with publish_medium_files(load):
            load.check_progress("behind proxies")
            for description, conditions in PHASES.items():
                set_conditions(proxies, conditions)
                load.check_progress(description)
                interrupt_validators(load)
            set_conditions(proxies, Conditions(loss_share=0.4, max_payload_len=1_200))
            load.cluster.sleep_slots(10)
            set_conditions(proxies, Conditions())
        read_without_third(load)

    with run_proxies(load) as proxies:
        load.cluster.sleep_slots(8)
        load.run_script(run_phases)


def shrink_interface_mtu(load: Load) -> None:
    """The kernel then fails longer sends. The run has a network namespace of its own."""
    with publish_medium_files(load):
        for mtu in INTERFACE_MTUS:
            load.cluster.sleep_slots(6)
            subprocess.run(["ip", "link", "set", "lo", "mtu", str(mtu)], check=True)
            load.check_progress(f"after the interface's MTU becomes {mtu}")
            interrupt_validators(load)
    read_without_third(load)
