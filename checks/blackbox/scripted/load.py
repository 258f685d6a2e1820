"""The load that runs beside every script, and the final pass over its answers."""

import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

from ..clients import Clients
from ..cluster import Cluster
from ..package_checks import describe_call
from ..run import RECOVERY_TIMEOUT_SECS, run_concurrently
from .builders import Builders
from .chains import Sequencer
from .checks import FINAL_READ, find_abandoned_hashes
from .services import CursorFollower, Gateways
from .trace import Observation, Trace

Action = Callable[[random.Random], object]
# Sync and repair may still complete a certificate for this long after the last fault.
SETTLING_SLOTS = 24
# Each is a process that connects to every validator.
MAX_BUILDER_COUNT = 20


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
        # They run after the final queries, once all other clients have stopped.
        self.final_tasks: list[Callable[[], None]] = []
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
            self.followers = followers = [
                self.start_follower(is_final) for is_final in (False, False, True, True)
            ]
            sequencers = [
                Sequencer(builders, self.create_rng()) for _ in range(self.profile.chain_count)
            ]
            with self.repeat_actions(
                (builders.publish_file, min(4 * core_count, MAX_BUILDER_COUNT), 3),
                (builders.prove_random_work, 1, 2),
                (builders.fetch_random_file, 3, 1),
                (lambda rng: builders.list_core(rng.randrange(core_count)), 1, 3),
                (gateways.put_input, 2, 3),
                (gateways.get_random_input, 2, 1),
                (lambda _: followers[1].restart_process(), 1, 4),
                (lambda _: followers[3].restart_process(), 1, 4),
                *((sequencer.run_briefly, 1, 2) for sequencer in sequencers),
            ):
                cluster.sleep_slots(10)
                script(self)
                self.check_progress("after the last fault")
            for sequencer in sequencers:
                sequencer.finish_chain(self.create_rng())
            self.repeat_queries(followers, sequencers)
        for task in self.final_tasks:
            task()

    def start_follower(
        self, is_final: bool, cores: Sequence[int] = (), options: Sequence[str] = ()
    ) -> CursorFollower:
        follower = CursorFollower(self.cluster, self.trace, is_final, cores, options)
        self.exit_stack.callback(follower.kill_process)
        return follower

    def repeat_queries(self, followers: list[CursorFollower], sequencers: list[Sequencer]) -> None:
        """Asks again for everything that had a final answer."""
        builders, trace = self.builders, self.trace
        self.cluster.sleep_slots(SETTLING_SLOTS)
        followers = [*followers, self.start_follower(True)]
        self.start_follower(True, range(0, self.profile.core_count, 2))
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
            *[partial(self.gateways.fetch_proof, item) for item, _ in self.gateways.commitments],
        ]
        run_concurrently(tasks, 24)
        self.wait_for_followers(followers, *(item.list_report_hashes() for item in sequencers))

    def wait_for_followers(
        self, followers: list[CursorFollower], *report_hashes: list[str]
    ) -> None:
        expected = {work.result["report_hash"] for work in self.builders.find_certified()}
        expected.update(self.trace.gateway_roots, *report_hashes)
        names = "report_hash", "segments_root"
        poll_until(
            lambda: all(expected <= each.find_printed_values(*names) for each in followers),
            RECOVERY_TIMEOUT_SECS,
        )
