"""The load that runs beside every script, and the final pass over its answers."""

import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

from ..clients import Clients
from ..cluster import Cluster
from ..package_checks import describe_call
from ..run import RECOVERY_TIMEOUT_SECS, run_concurrently
from .builders import Builders
from .checks import FINAL_READ, find_abandoned_hashes
from .services import CursorFollower, Gateways
from .trace import Observation, Trace

Action = Callable[[random.Random], object]
# Sync and repair may still complete a certificate for this long after the last fault.
SETTLING_SLOTS = 24


def poll_until(is_satisfied: Callable[[], object], timeout_secs: float) -> bool:
    deadline = time.monotonic() + timeout_secs
    while not is_satisfied():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


class Load:
    def __init__(self, cluster: Cluster, trace: Trace, seed: int) -> None:
        self.cluster, self.profile, self.trace = cluster, cluster.profile, trace
        self.rng = random.Random(f"{self.profile.name} {seed}")
        self.builders = Builders(cluster, trace, Clients(cluster))
        # What a script adds to it lasts until the final queries have been answered.
        self.exit_stack = ExitStack()
        self.futures: list[Future[object]] = []

    def start_task(self, task: Callable[[], object]) -> None:
        executor = ThreadPoolExecutor(1)
        self.futures.append(executor.submit(task))
        executor.shutdown(wait=False)

    def join_tasks(self) -> None:
        while self.futures:
            self.futures.pop().result()

    def create_rng(self) -> random.Random:
        return random.Random(self.rng.random())

    def record_observation(self, name: str, is_satisfied: bool, evidence: object) -> None:
        evidence = f"slot {self.cluster.get_time():.1f}: {evidence}"
        self.trace.observations.append(Observation(name, is_satisfied, evidence))

    def get_status(self) -> Any:
        return self.cluster.run_client_command("status", "--samples", "0").result or {}

    @contextmanager
    def repeat_actions(self, *groups: tuple[Action, int, float]) -> Iterator[None]:
        """Each group is an action, its thread count, and the mean gap in slots between calls."""
        stop_event = threading.Event()

        def repeat_action(action: Action, gap_slots: float, rng: random.Random) -> None:
            while not stop_event.wait(rng.uniform(0, 2 * gap_slots) * self.profile.slot_ms / 1e3):
                action(rng)

        with ThreadPoolExecutor(sum(count for _, count, _ in groups)) as executor:
            futures = [
                executor.submit(repeat_action, action, gap_slots, self.create_rng())
                for action, count, gap_slots in groups
                for _ in range(count)
            ]
            try:
                yield
            finally:
                stop_event.set()
        for future in futures:
            future.result()

    def check_progress(self, condition: str) -> None:
        """Requires a new receipt from each core within RECOVERY_TIMEOUT_SECS."""

        def probe_core(core: int, rng: random.Random) -> None:
            start = time.monotonic()
            work = self.builders.publish_file(rng, core, kill_share=0)
            elapsed_secs = time.monotonic() - start
            self.record_observation(
                f"liveness: certifies {condition}",
                bool(work.receipt or work.false_receipt) and elapsed_secs < RECOVERY_TIMEOUT_SECS,
                f"{elapsed_secs:.1f} s; {describe_call(work.attempts[-1])}",
            )

        cores = range(self.profile.core_count)
        run_concurrently([partial(probe_core, core, self.create_rng()) for core in cores])

    def run_script(self, script: Callable[["Load"], None]) -> None:
        cluster, builders, core_count = self.cluster, self.builders, self.profile.core_count
        cluster.sleep_until(4)
        with self.exit_stack as stack:
            self.gateways = gateways = Gateways(cluster, self.trace)
            stack.callback(gateways.kill_processes)
            followers = [CursorFollower(cluster, self.trace) for _ in range(2)]
            for follower in followers:
                stack.callback(follower.kill_process)
            with self.repeat_actions(
                (builders.publish_file, 4 * core_count, 3),
                (builders.fetch_random_file, 3, 1),
                (lambda rng: builders.list_core(rng.randrange(core_count)), 1, 3),
                (gateways.put_input, 1, 3),
                (gateways.get_random_input, 2, 1),
                (lambda _: followers[1].restart_process(), 1, 4),
            ):
                cluster.sleep_slots(10)
                script(self)
                self.check_progress("after the last fault")
            self.repeat_queries(followers)

    def repeat_queries(self, followers: list[CursorFollower]) -> None:
        """Asks again for everything that had a final answer."""
        builders, trace = self.builders, self.trace
        self.cluster.sleep_slots(SETTLING_SLOTS)
        works = builders.find_certified()
        abandoned_hashes = set().union(*map(find_abandoned_hashes, trace.works))
        tasks: list[Callable[[], object]] = [
            *[partial(builders.request_receipt, item) for item in abandoned_hashes],
            *[partial(builders.list_core, core) for core in range(self.profile.core_count)],
            *[partial(builders.fetch_file, work, self.create_rng(), FINAL_READ) for work in works],
            *[
                partial(self.gateways.get_input, *item, FINAL_READ)
                for item in self.gateways.commitments
            ],
        ]
        run_concurrently(tasks, 24)
        roots = {work.segments_root for work in works}
        roots |= trace.gateway_roots
        poll_until(
            lambda: all(roots <= follower.find_printed_roots() for follower in followers),
            RECOVERY_TIMEOUT_SECS,
        )
