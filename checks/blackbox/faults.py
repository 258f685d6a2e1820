"""Seeded, overlapping faults on the processes and data directories of a cluster."""

import itertools
import os
import random
import shutil
import signal
import threading
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial

from .cluster import Cluster, Node, start_nodes
from .history import Fault

TRANSIENT_FAULTS = ("kill", "pause", "terminate", "delete_index", "kill_repeatedly")
DISK_FAULTS = ("wipe", "rollback", "flip_bits", "truncate", "wipe_then_kill_repeatedly")

# How long after the last fault a replaced validator may still be needed.
MAX_HANDOVER_SLOTS = 40


class FaultInjector:
    """Plans one task per fault. A lock per validator keeps two faults off one process."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.profile = cluster, cluster.profile
        self.rng = random.Random(f"faults {self.profile.name} {seed}")
        self.locks = {node: threading.Lock() for node in cluster.nodes + cluster.successors}
        self.loss_limit = self.profile.quorum - self.profile.recovery_threshold
        # Replaced validators lose their data too. One loss is left for transient faults.
        self.stable_nodes = cluster.nodes[len(cluster.predecessors) :]
        fragile_count = self.loss_limit - len(cluster.predecessors) - 1
        self.fragile_nodes = self.rng.sample(self.stable_nodes, fragile_count)

    def plan_tasks(self) -> list[Callable[[], None]]:
        """Keeps up to quorum - R validators under a fault, apart from restarts of all."""
        profile, rng = self.profile, self.rng
        if profile.has_upgrade:
            return [self.upgrade_network]
        tasks: list[Callable[[], None]] = []
        end_slots = dict.fromkeys(self.stable_nodes, 0.0)
        slot = float(profile.fault_slots.start)
        # Disk faults take turns, so that a run with few of them still has each kind.
        disk_kinds = itertools.cycle(rng.sample(DISK_FAULTS, len(DISK_FAULTS)))
        while not profile.is_control and slot < profile.fault_slots.stop:
            is_disk_fault, duration = rng.random() < 0.5, rng.uniform(0.3, 10)
            idle_nodes = [node for node, end_slot in end_slots.items() if end_slot < slot]
            node = rng.choice(self.fragile_nodes if is_disk_fault else self.stable_nodes)
            if node in idle_nodes and len(end_slots) - len(idle_nodes) < self.loss_limit:
                kind = next(disk_kinds) if is_disk_fault else rng.choice(TRANSIENT_FAULTS)
                end_slots[node] = slot + duration + 3
                fault_rng = random.Random(rng.random())
                tasks.append(partial(self.inject_fault, kind, node, slot, duration, fault_rng))
            slot += rng.expovariate(self.loss_limit / 6)
        tasks += [partial(self.restart_all, slot) for slot in profile.restart_all_slots]
        if profile.has_schedule_changes:
            tasks += [self.replace_validators, self.disrupt_authority]
        if profile.is_control:
            tasks.append(self.wipe_all_unrecorded)
        return tasks

    def record_fault(self, kind: str, detail: str = "", damaged: Node | None = None) -> Fault:
        fault = Fault(kind, self.cluster.get_time(), detail, damaged.key if damaged else None)
        self.cluster.history.faults.append(fault)
        return fault

    def inject_fault(
        self, kind: str, node: Node, slot: float, duration: float, rng: random.Random
    ) -> None:
        cluster, snapshot = self.cluster, node.directory / f"snapshot-{slot}"
        if kind == "rollback":
            cluster.sleep_until(max(slot - rng.uniform(2, 30), 5))
            with self.locks[node]:
                self.pause_node(node, lambda: shutil.copytree(node.data_directory, snapshot))
        cluster.sleep_until(slot)
        with self.locks[node]:
            if kind == "pause":
                self.record_fault(kind, node.name)
                return self.pause_node(node, lambda: cluster.sleep_slots(duration))
            identity_path = node.data_directory / "identity"
            header = identity_path.read_bytes() if identity_path.exists() else None
            if kind == "flip_bits":
                # Under the running process first, so that both reads and start-up meet damage.
                fault = self.record_fault(kind, node.name, node)
                fault.detail += " " + flip_bits(node, rng)
                cluster.sleep_slots(duration / 2)
            node.stop(signal.SIGTERM if kind == "terminate" else signal.SIGKILL)
            detail = node.name
            if kind.startswith("wipe") or kind == "rollback":
                shutil.rmtree(node.data_directory)
            if kind == "rollback":
                snapshot.rename(node.data_directory)
            elif kind == "delete_index":
                shutil.rmtree(node.data_directory / "index")
            elif kind == "truncate":
                detail += " " + truncate_file(node, rng)
            if header and kind in ("flip_bits", "truncate"):
                keep_one_header(node, header)
            if kind != "flip_bits":
                self.record_fault(kind, detail, node if kind in DISK_FAULTS else None)
            # These kills hit start-up, sync and repair.
            while kind.endswith("repeatedly") and cluster.get_time() < slot + duration:
                node.spawn()
                cluster.sleep_slots(rng.choice([0.05, 0.5, 3]) * rng.random())
                node.stop()
                self.record_fault("kill_during_start_or_repair", node.name)
            cluster.sleep_until(slot + duration)
            node.start()

    def pause_node(self, node: Node, action: Callable[[], object]) -> None:
        if node.process is None or node.process.poll() is not None:
            return
        node.begin_outage()
        node.send_signal(signal.SIGSTOP)
        try:
            os.waitid(os.P_PID, node.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            action()
        finally:
            node.send_signal(signal.SIGCONT)
            node.end_outage()

    def restart_all(self, slot: float, action: Callable[[Node], object] = lambda _: None) -> None:
        """Kills every validator that is not already under a fault."""
        self.cluster.sleep_until(slot)
        with ExitStack() as stack:
            nodes = []
            for node, lock in self.locks.items():
                if lock.acquire(blocking=False):
                    stack.callback(lock.release)
                    nodes += [node] if node.process else []
            for node in nodes:
                node.stop()
                action(node)
            self.record_fault("restart_all", f"{len(nodes)} validators")
            self.cluster.sleep_slots(1)
            start_nodes(nodes)

    def wipe_all_unrecorded(self) -> None:
        slot = self.profile.fault_slots.start + 5
        self.restart_all(slot, lambda node: shutil.rmtree(node.data_directory))

    def upgrade_network(self) -> None:
        """Follows the changelog's order: the clients, the validators and then the authority."""
        cluster, slots = self.cluster, self.profile.fault_slots
        cluster.sleep_until(slots.start)
        cluster.binary = cluster.new_binary
        for position, node in enumerate(self.rng.sample(cluster.nodes, len(cluster.nodes))):
            cluster.sleep_until(slots.start + position * len(slots) / len(cluster.nodes))
            node.stop(signal.SIGTERM)
            node.binary = cluster.new_binary
            self.record_fault("upgrade", node.name)
            node.start()
        cluster.sleep_until(slots.stop)
        cluster.kill_authority()
        cluster.start_authority(cluster.new_binary)

    def replace_validators(self) -> None:
        """Predecessors leave at different times after the handover, the first one at once. The
        last one follows the operator guide."""
        cluster = self.cluster
        cluster.sleep_until(cluster.handover_slot - 6)
        for node in cluster.successors:
            with self.locks[node]:
                node.start()
        for position, node in enumerate(cluster.predecessors):
            cluster.sleep_until(cluster.handover_slot + 12 * position)
            if node is cluster.predecessors[-1]:
                self.wait_until_may_stop(node)
            with self.locks[node]:
                node.stop()
                self.record_fault("replace", node.name)

    def wait_until_may_stop(self, node: Node) -> None:
        cluster = self.cluster
        while cluster.get_time() < self.profile.fault_slots.stop + MAX_HANDOVER_SLOTS:
            call = cluster.run_client_command("status", "--samples", "0")
            peers = call.result["replaced_may_stop"] if call.is_success else []
            if any(peer.endswith(node.address) for peer in peers):
                return
            cluster.sleep_slots(2)
        cluster.history.crashes.append(f"status never listed {node.name} in replaced_may_stop")

    def disrupt_authority(self) -> None:
        cluster, epoch_slots = self.cluster, self.profile.epoch_slots
        for epoch in (1, 2):
            # It signs at the start of an epoch.
            cluster.sleep_until(epoch * epoch_slots + 0.5)
            cluster.kill_authority()
            (cluster.directory / "authority.key.records").unlink(missing_ok=True)
            self.record_fault("authority_loses_records")
            cluster.start_authority()
        cluster.sleep_until(2.5 * epoch_slots)
        next_key = cluster.generate_key("next-authority.key", "--next-authority")
        cluster.write_desired_state(cluster.final_nodes, next_key)
        if cluster.authority:
            cluster.authority.communicate(timeout=60)
        cluster.authority_key_file = "next-authority.key"
        self.record_fault("authority_changes_key")
        cluster.start_authority()


def keep_one_header(node: Node, header: bytes) -> None:
    """Restores `identity` of the stopped `node` unless a section starts with `header`. A validator
    must refuse a directory whose owner it cannot read."""
    sections = node.data_directory.glob("sections/*")
    if not any(path.read_bytes().startswith(header) for path in sections):
        (node.data_directory / "identity").write_bytes(header)


def flip_bits(node: Node, rng: random.Random) -> str:
    """Flips bits in about half of the files, outside their zero padding."""
    names = []
    for path in sorted(node.data_directory.rglob("*")):
        if rng.random() < 0.5:
            continue
        try:
            with path.open("r+b", buffering=0) as file:
                content = file.read().rstrip(b"\0")
                for _ in range(min(len(content), 1 + len(content) // 30_000)):
                    offset = rng.randrange(len(content))
                    byte = content[offset] ^ (1 << rng.randrange(8))
                    os.pwrite(file.fileno(), bytes([byte]), offset)
        except (IsADirectoryError, FileNotFoundError):
            continue
        names.append(str(path.relative_to(node.data_directory)))
    return " ".join(names)


def truncate_file(node: Node, rng: random.Random) -> str:
    path = rng.choice(sorted(path for path in node.data_directory.rglob("*") if path.is_file()))
    byte_count = int(len(path.read_bytes().rstrip(b"\0")) * rng.random())
    os.truncate(path, byte_count)
    return f"{path.relative_to(node.data_directory)} to {byte_count} bytes"
