"""A script in which one member of a busy group fails while only two compute a package."""

import itertools
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from ..cluster import Node
from .links import read_without_third
from .load import Load
from .outages import kill_nodes, pause_nodes
from .overload import MILLION_ROUNDS, find_worker_pids
from .trace import Work

# About 1.3 s of CPU time, which is more than half a slot.
ROUND_COUNT = 16 * MILLION_ROUNDS
# The same two members must have been the only ones that compute for this long.
DEFERRAL_SECS = 0.25
MAX_PACKAGE_COUNT = 40


def is_computing(node: Node) -> bool:
    """A member that defers a package has no worker for it, or a stopped one."""
    with suppress(FileNotFoundError, ProcessLookupError):
        paths = [Path(f"/proc/{pid}/status") for pid in find_worker_pids(node)]
        return any("State:\tR" in path.read_text() for path in paths)
    return False


def wait_for_deferral(group: list[Node], future: Future[Work]) -> list[Node]:
    """Returns the two members that compute, or none if the package ends without a deferral."""
    computing: list[Node] = []
    start = time.monotonic()
    while not future.done():
        if computing != (computing := [node for node in group if is_computing(node)]):
            start = time.monotonic()
        elif len(computing) == 2 and time.monotonic() - start > DEFERRAL_SECS:
            return computing
        time.sleep(0.01)
    return []


def fail_busy_members(load: Load) -> None:
    """The failed member stays down until the receipt, and one rotation spans the run, so the
    other two must sign the same package."""
    cluster, rng = load.cluster, load.create_rng()
    load.check_progress("before the first fault")
    status = cluster.run_client_command("status", "--samples", "0", "--groups").result
    group = [cluster.nodes[index] for index in status["groups"][0]]
    cases = list(itertools.product([True, False], [kill_nodes, pause_nodes])) * 2
    with ThreadPoolExecutor(1) as executor:
        for _ in range(MAX_PACKAGE_COUNT):
            if not cases:
                break
            future = executor.submit(
                load.builders.submit_program, load.create_rng(), ROUND_COUNT, 0, 0
            )
            if not (computing := wait_for_deferral(group, future)):
                continue
            is_signer, interrupt_nodes = cases.pop()
            node = rng.choice([node for node in group if (node in computing) == is_signer])
            start = time.monotonic()
            with interrupt_nodes([node]):
                work = future.result()
                elapsed_secs = time.monotonic() - start
            role = "computing" if is_signer else "deferring"
            case = f"{interrupt_nodes.__name__} of a {role} member"
            load.record_observation(
                "liveness: a busy pair certifies after the third fails",
                bool(work.receipt) and len(work.find_sent_hashes()) == 1,
                f"{case}: {work.attempts[-1].log[-300:]}",
            )
            name = f"most seconds to the receipt after {case}"
            load.trace.figures[name] = max(load.trace.figures.get(name, 0), elapsed_secs)
            cluster.sleep_slots(3)
    load.record_observation("deferral: every case was reached", not cases, f"{len(cases)} left")
    read_without_third(load)
