"""A script that upgrades a loaded network from 0.3.0 by the changelog and the operator guide."""

import signal
import time
from typing import Any

from ..cluster import Node, start_nodes
from ..package_checks import describe_call
from ..procedures import is_ready
from ..run import RECOVERY_TIMEOUT_SECS
from .load import Load, poll_until

HISTORY_SLOTS = 60
UPGRADE_HORIZON_EPOCHS = 48
FAULT_FIELDS = ("unreachable", "partitioned", "syncing", "failing_disk")


def wait_until_healthy(load: Load, *fields: str) -> Any:
    """Returns the status, with the restart batches."""
    statuses = []

    def is_healthy() -> bool:
        call = load.cluster.run_client_command("status", "--groups", binary=load.cluster.new_binary)
        statuses.append(call.result or {})
        return all(statuses[-1].get(f"{field}_validators") == [] for field in fields)

    is_satisfied = poll_until(is_healthy, RECOVERY_TIMEOUT_SECS)
    load.record_observation("liveness: status permits the next step", is_satisfied, statuses[-1])
    return statuses[-1]


def upgrade_batch(load: Load, nodes: list[Node]) -> None:
    for node in nodes:
        node.stop(signal.SIGTERM)
        node.binary = load.cluster.new_binary
    start = time.monotonic()
    start_nodes(nodes)
    is_satisfied = poll_until(lambda: all(map(is_ready, nodes)), RECOVERY_TIMEOUT_SECS)
    load.record_observation("upgrade: a batch becomes ready", is_satisfied, nodes[0].name)
    name, figures = "most seconds until a batch was ready", load.trace.figures
    figures[name] = max(figures.get(name, 0), time.monotonic() - start)


def upgrade_by_the_guide(load: Load) -> None:
    cluster, previous_binary = load.cluster, load.cluster.binary
    cluster.sleep_slots(HISTORY_SLOTS)
    wait_until_healthy(load, "incomplete")
    cluster.kill_authority()
    arguments = ["network", "authority", *cluster.get_plan_arguments()[:-1]]
    call = cluster.run_client_command(*arguments, str(UPGRADE_HORIZON_EPOCHS), "--once")
    load.record_observation("upgrade: the authority runs", call.is_success, describe_call(call))

    # Builders and followers resume from the journals and cursors of the previous release.
    cluster.binary = cluster.new_binary
    load.followers[0].restart_process()
    load.gateways.restart_process(load.gateways.reader)
    while old_nodes := {node for node in cluster.nodes if node.binary == previous_binary}:
        batches = wait_until_healthy(load, *FAULT_FIELDS)["restart_batches"]
        groups = [old_nodes.intersection(cluster.nodes[i] for i in batch) for batch in batches]
        upgrade_batch(load, list(max(groups, key=lambda group: len(group))))
        load.check_progress("after a batch")
        cluster.sleep_slots(load.rng.uniform(0, 12))
    call = cluster.run_client_command(*arguments, "2", "--dry-run")
    load.record_observation("upgrade: the authority runs", call.is_success, describe_call(call))
    cluster.start_authority()
    load.gateways.restart_process(load.gateways.writer)
    cluster.sleep_slots(HISTORY_SLOTS)
    wait_until_healthy(load, "incomplete", *FAULT_FIELDS)
    cluster.kill_authority()
    call = cluster.run_client_command(*arguments, str(2 * UPGRADE_HORIZON_EPOCHS), "--once")
    load.record_observation("upgrade: the authority runs", call.is_success, describe_call(call))
