"""One run: load with faults, then recovery, then reads from the fewest possible validators."""

import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from .clients import Clients
from .cluster import Cluster
from .compatibility import PreviousRelease
from .faults import FaultInjector
from .follower import Follower
from .history import Content
from .package_checks import find_final_hashes

BUILDER_COUNT = 6
READER_COUNT = 8
FIRST_LOAD_SLOT = 6
# The longest fault that starts in the last slot of `fault_slots` has ended by then.
DRAIN_SLOTS = 12
RECOVERY_TIMEOUT_SECS = 40
# A scrub cycle of 64 slots finds damage that no read touched; the rest is for repair.
REPAIR_SLOTS = 90
# With R validators, a lookup by package hash waits about 10 s for the others.
FINAL_READER_COUNT = 128
FINAL_READS_TIMEOUT_SECS = 120
DELETED_READ_COUNT = 64


def run_concurrently(tasks: list[Callable[[], object]], thread_count: int | None = None) -> None:
    with ThreadPoolExecutor(thread_count or len(tasks)) as executor:
        futures = [executor.submit(task) for task in tasks]
    for future in futures:
        future.result()


def run_profile(cluster: Cluster, seed: int) -> None:
    profile, history = cluster.profile, cluster.history
    clients, injector = Clients(cluster), FaultInjector(cluster, seed)
    end_slot = profile.fault_slots.stop + DRAIN_SLOTS
    follower, is_all_retained = Follower(cluster), profile.retention_slots > REPAIR_SLOTS
    previous = PreviousRelease(clients, cluster.binary) if profile.has_upgrade else None

    def repeat_action(action: Callable[[random.Random], None], index: int, gap: float) -> None:
        rng = random.Random(f"{seed} {action.__name__} {index}")
        cluster.sleep_until(FIRST_LOAD_SLOT)
        while cluster.get_time() < end_slot:
            action(rng)
            cluster.sleep_slots(rng.uniform(0, 2 * gap))

    def watch_lottery(node_index: int) -> None:
        """Looks just after each half-lottery point, and again before the epoch ends."""
        for epoch in range(end_slot // profile.epoch_slots + 1):
            for share in (5 / 12 + 0.02, 0.85):
                if (slot := (epoch + share) * profile.epoch_slots) < end_slot:
                    cluster.sleep_until(slot)
                    clients.view_lottery(cluster.nodes[node_index], epoch + 1)

    # About 1.2 packages per core per slot, below the admission limit of 2.
    submit_gap = BUILDER_COUNT / profile.core_count / 1.2
    tasks: list[Callable[[], object]] = [*injector.plan_tasks()]
    for action, count, gap in [
        (clients.submit_random_package, BUILDER_COUNT, submit_gap),
        (clients.read_random_package, READER_COUNT, 0.7),
        (clients.fetch_deleted_package, READER_COUNT, 1.0),
        (clients.list_random_core, 2, 2.0),
        (
            follower.follow_briefly,
            int(is_all_retained and (not previous or previous.has_follow)),
            1.0,
        ),
    ]:
        tasks += [partial(repeat_action, action, index, gap) for index in range(count)]
    if previous:
        tasks.append(partial(repeat_action, previous.run_python_client, 0, 1.5))
        for action in (
            previous.old_clients.submit_random_package,
            previous.old_clients.read_random_package,
        ):
            tasks.append(partial(repeat_action, action, READER_COUNT, 2.0))
    if profile.tickets_per_validator:
        tasks += [partial(watch_lottery, index) for index in range(profile.validator_count)]
    run_concurrently(tasks)
    if profile.is_control:
        return

    def submit_final_package(core: int) -> None:
        content = Content(seed + core, 50_000)
        submission = clients.submit_file(content, [core], [], [], None, RECOVERY_TIMEOUT_SECS)
        history.final_submissions.append(submission)

    cores = range(profile.core_count)
    run_concurrently([partial(submit_final_package, core) for core in cores])
    if previous:
        previous.check_upgraded_network(random.Random(seed))
    else:
        cluster.sleep_until(end_slot + min(REPAIR_SLOTS, profile.retention_slots / 2))
    rngs = [random.Random(f"{seed} deleted {index}") for index in range(DELETED_READ_COUNT)]
    run_concurrently([partial(clients.fetch_deleted_package, rng) for rng in rngs])
    final_hashes = set().union(*map(find_final_hashes, history.submissions))
    run_concurrently([partial(clients.request_receipt, item) for item in final_hashes], 24)
    run_concurrently([partial(clients.list_core, core) for core in cores])
    if is_all_retained:
        follower.follow_to_end(RECOVERY_TIMEOUT_SECS)
        read_from_repaired_validators(cluster, clients, injector)


def read_from_repaired_validators(
    cluster: Cluster, clients: Clients, injector: FaultInjector
) -> None:
    """Leaves R validators, among them all that lost data, so each repaired shard is needed."""
    repaired = injector.fragile_nodes + cluster.successors
    nodes = sorted(cluster.final_nodes, key=lambda node: node not in repaired)
    for node in nodes[cluster.profile.recovery_threshold :]:
        node.stop()
    injector.record_fault("kill_all_but_r")
    rng = random.Random(0)
    sources = {item.call.result["package_hash"]: item for item in clients.certified}
    deadline = cluster.get_time() + FINAL_READS_TIMEOUT_SECS * 1e3 / cluster.profile.slot_ms

    def read_package(package_hash: str) -> None:
        if cluster.get_time() < deadline:
            read = clients.read_with_command(sources[package_hash], "bundle", rng)
            cluster.history.final_reads.append(read)

    hashes = rng.sample(list(sources), len(sources))
    run_concurrently(
        [partial(read_package, package_hash) for package_hash in hashes], FINAL_READER_COUNT
    )
    if unread_count := len(hashes) - len(cluster.history.final_reads):
        cluster.history.crashes.append(f"{unread_count} final reads did not start in time")
