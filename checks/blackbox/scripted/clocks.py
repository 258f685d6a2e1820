"""A script that sets validators' wall clocks with libfaketime. Clients keep the correct time."""

import random
from pathlib import Path

from ..cluster import Cluster, Node
from .load import Load, poll_until
from .outages import kill_nodes, stall_quorum, wipe_node

# Longer than the retention window, so that a validator that trusts its clock deletes everything.
MONTH_SECS = 30 * 86_400
# Longer than the authority's horizon of two epochs.
COMMON_ERROR_SECS = 40


def set_clocks(nodes: list[Node], offset_secs: int) -> None:
    for node in nodes:
        path = node.directory / "clock.new"
        path.write_text(f"{offset_secs:+}\n")
        path.replace(node.directory / "clock")


def find_faketime_library() -> Path:
    libraries = list(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    if not libraries:
        raise RuntimeError("this profile requires libfaketime: apt-get install faketime")
    return libraries[0]


def preload_faketime(cluster: Cluster) -> None:
    library = find_faketime_library()
    set_clocks(cluster.nodes, 0)
    for node in cluster.nodes:
        node.command_prefix = [
            *["env", f"LD_PRELOAD={library}", "FAKETIME_CACHE_DURATION=1", "NO_FAKE_STAT=1"],
            *[f"FAKETIME_TIMESTAMP_FILE={node.directory}/clock", "FAKETIME_DONT_FAKE_MONOTONIC=1"],
            "FAKETIME_FORCE_MONOTONIC_FIX=0",
        ]


def remove_faketime_files(cluster: Cluster) -> None:
    """libfaketime leaves these when its process is killed."""
    for node in cluster.nodes:
        for pid in node.past_pids if "env" in node.command_prefix else []:
            for name in (f"faketime_shm_{pid}", f"sem.faketime_sem_{pid}"):
                Path("/dev/shm", name).unlink(missing_ok=True)


def step_clocks_during_stalls(load: Load) -> None:
    """Any number of clocks step by up to three signing windows while the quorum comes and goes."""
    nodes = load.cluster.nodes

    def step_clocks(rng: random.Random) -> None:
        count = rng.choice([1, len(nodes) // 3, len(nodes) // 2, load.profile.quorum, len(nodes)])
        set_clocks(rng.sample(nodes, count), rng.randint(-12, 12))
        load.cluster.sleep_slots(rng.uniform(2, 10))
        set_clocks(nodes, 0)

    with load.repeat_actions((step_clocks, 1, 5)):
        stall_quorum(load)


def misconfigure_clocks(load: Load) -> None:
    cluster, rng = load.cluster, load.create_rng()
    nodes = rng.sample(cluster.nodes, len(cluster.nodes))
    first, third = nodes[:1], nodes[: len(nodes) // 3]

    set_clocks(first, MONTH_SECS)
    index = cluster.nodes.index(first[0])
    is_reported = poll_until(lambda: index in load.get_status().get("skewed_validators", []), 15)
    load.record_observation("status: lists a validator whose clock is ahead", is_reported, index)
    load.check_progress("while one clock is a month ahead")
    for offset_secs in (MONTH_SECS, -MONTH_SECS):
        set_clocks(third, offset_secs)
        cluster.sleep_slots(8)
        with kill_nodes(third):
            cluster.sleep_slots(1)
        cluster.sleep_slots(14)
        set_clocks(third, 0)
        with kill_nodes(nodes[-2:]):
            load.check_progress("after a third of the clocks were wrong")

    set_clocks(nodes, -3_600)
    cluster.sleep_slots(6)
    load.check_progress("while all clocks are an hour behind")
    set_clocks(nodes, COMMON_ERROR_SECS)
    cluster.sleep_slots(6)
    load.check_progress("while all clocks are ahead")
    cluster.sleep_slots(6)
    set_clocks(nodes, 0)
    cluster.sleep_slots(3)
    wipe_node(nodes[0])
    load.check_progress("after all clocks are corrected")
    with kill_nodes(nodes):
        cluster.sleep_slots(2)
    load.check_progress("after all restart with corrected clocks")
    cluster.sleep_slots(10)
    lead_slots = load.get_status().get("slot", 0) - cluster.get_time()
    name = "clocks: the network stays ahead by the common error"
    error_slots = COMMON_ERROR_SECS * 1e3 / load.profile.slot_ms
    load.record_observation(name, error_slots / 2 < lead_slots <= error_slots + 1, lead_slots)
