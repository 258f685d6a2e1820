"""Scripts that aim their faults at the leaders of the ledger's rounds."""

import itertools
import random
import re
import shutil
import signal
import subprocess
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

from ..cluster import Node, start_nodes
from ..finality import compute_sha256
from ..receipts import Verifier
from ..records import RECORDS_FILE_PREFIX
from ..run import RECOVERY_TIMEOUT_SECS, run_concurrently
from ..wire import Decoder, encode_int
from .builders import Builders
from .liars import choose_colluders, replace_with_mocks, require_false_messages
from .load import Load, poll_until
from .outages import kill_nodes, pause_nodes
from .trace import Trace

FAULT_KINDS = ("kill", "pause", "isolate", "cut", "minority", "halves", "wipe", "rollback")
REPAIR_TIMEOUT_SECS = 180
MAX_REPAIRED_READ_COUNT = 150
REPAIRED_READ = "repair: R validators suffice, with all restored disks"


def fetch_ledger_metrics(node: Node) -> dict[str, int]:
    try:
        with urllib.request.urlopen(f"http://{node.address}/metrics", timeout=2) as response:
            text = response.read().decode()
    except OSError:
        return {}
    pairs = re.findall(r"^coreguard_ledger_(\w+) (\d+)$", text, re.MULTILINE)
    return {name: int(value) for name, value in pairs}


@contextmanager
def cut_links(sources: list[Node], targets: list[Node], is_two_way: bool = True) -> Iterator[None]:
    """Clients still reach both sides. It requires a private network namespace."""
    ports = [", ".join(str(node.port) for node in side) for side in (sources, targets)]
    rules = "".join(
        f"udp sport {{ {source} }} udp dport {{ {target} }} drop\n"
        for source, target in [ports, ports[::-1]][: 1 + is_two_way]
    )
    table = (
        f"table inet faults {{ chain input {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "faults"], check=True)


class LeaderFaults:
    """Only `fragile_nodes` lose data. With the mocks, they are as many as the ledger tolerates."""

    def __init__(self, load: Load, mocks: list[Node]) -> None:
        self.load, self.cluster, self.profile = load, load.cluster, load.profile
        self.rng, self.nodes = load.create_rng(), [n for n in load.cluster.nodes if n not in mocks]
        self.spare_count = len(self.nodes) - load.profile.quorum
        self.fragile_nodes = self.rng.sample(self.nodes, self.spare_count)
        self.failed_round_counts: Counter[str] = Counter()

    def find_seed(self) -> bytes:
        """Returns that of the present record. No record may change the roster."""
        cluster, history = self.cluster, self.cluster.history
        record = Verifier(self.profile, history.network_id, history.network_json).first_record
        epoch, seed = int(cluster.get_time()) // self.profile.epoch_slots, record.seed
        path = cluster.directory / "authority.key.records"
        decoder = Decoder(path.read_bytes().removeprefix(RECORDS_FILE_PREFIX))
        while decoder.offset < len(decoder.data):
            first_epoch, _, next_seed = (
                decoder.read_int(4),
                decoder.read_int(4),
                decoder.read_hash(),
            )
            seed = next_seed if first_epoch <= epoch else seed
            decoder.read_bytes(1 + 64 + 3)
        return seed

    def select_leader(self, seed: bytes, height: int, round_number: int = 0) -> Node:
        """Returns the first candidate for the block after `height`."""
        fields = encode_int(height, 8) + encode_int(round_number, 4) + bytes(4)
        number = Decoder(compute_sha256(b"coreguard_ledger_leader", seed, fields)).read_int(8)
        return self.cluster.nodes[number % len(self.cluster.nodes)]

    def wait_for_leaders(self, candidates: list[Node]) -> list[Node]:
        """Returns within a round that one of `candidates` leads. That leader is first, and those of
        the next rounds follow."""
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECS
        first_height = None
        while time.monotonic() < deadline:
            height, seed = (
                fetch_ledger_metrics(self.rng.choice(self.nodes)).get("height"),
                self.find_seed(),
            )
            first_height = first_height or height
            if height and first_height and height > first_height:
                leaders = [self.select_leader(seed, height, number) for number in range(3)]
                if leaders[0] in candidates:
                    time.sleep(self.rng.uniform(0, self.profile.block_ms / 1e3))
                    return [node for node in dict.fromkeys(leaders) if node in self.nodes]
                first_height = height
            time.sleep(0.01)
        return [self.rng.choice(candidates)]

    def observe_rounds(self, kind: str, witness: Node, slot_count: float) -> None:
        end_slot, has_failed = self.cluster.get_time() + slot_count, False
        while self.cluster.get_time() < end_slot:
            has_failed |= fetch_ledger_metrics(witness).get("round", 0) > 0
            time.sleep(0.05)
        self.failed_round_counts[kind] += has_failed

    def inject_fault(self, kind: str) -> None:
        rng, is_disk_fault = self.rng, kind in ("wipe", "rollback")
        leaders = self.wait_for_leaders(self.fragile_nodes if is_disk_fault else self.nodes)
        leaders = leaders[: 1 if is_disk_fault else rng.randint(1, min(3, self.spare_count))]
        others = [node for node in rng.sample(self.nodes, len(self.nodes)) if node not in leaders]
        split_count = {"minority": self.spare_count, "halves": len(self.nodes) // 2}.get(kind, 0)
        side = leaders + others[: max(split_count - len(leaders), 0)]
        wait = partial(self.observe_rounds, kind, others[-1], rng.uniform(2, 16))
        match kind:
            case "kill" | "pause":
                with (kill_nodes if kind == "kill" else pause_nodes)(leaders):
                    wait()
            case "isolate" | "minority" | "halves":
                with cut_links(side, [node for node in others if node not in side]):
                    wait()
            case "cut":
                # Its messages reach only some voters, and it dies before they are repeated.
                with cut_links(leaders, others[-rng.randint(1, self.spare_count + 2) :], False):
                    time.sleep(rng.uniform(0, 2 * self.profile.block_ms / 1e3))
                    with kill_nodes(leaders):
                        wait()
            case _:
                # The other disks go at the same time, so the leader's votes are lost with theirs.
                count = rng.randint(0, self.spare_count - 1)
                companions = [node for node in others if node in self.fragile_nodes][:count]
                self.restore_disks(leaders + companions, kind == "rollback")
                wait()

    def back_up_disks(self) -> None:
        for node in self.fragile_nodes:
            shutil.rmtree(node.directory / "backup", ignore_errors=True)
            with pause_nodes([node]):
                shutil.copytree(node.data_directory, node.directory / "backup")

    def restore_disks(self, nodes: list[Node], has_backup: bool) -> None:
        with kill_nodes(nodes):
            for node in nodes:
                shutil.rmtree(node.data_directory)
                if has_backup:
                    shutil.copytree(node.directory / "backup", node.data_directory)

    def inject_faults(self, cycle_count: int) -> None:
        poll_until((self.cluster.directory / "authority.key.records").exists, REPAIR_TIMEOUT_SECS)
        for cycle in range(cycle_count):
            self.back_up_disks()
            for kind in self.rng.sample(FAULT_KINDS, len(FAULT_KINDS)):
                self.inject_fault(kind)
                self.cluster.sleep_slots(self.rng.uniform(0, 4))
                self.check_conflicts()
            if cycle % 2 == 0:
                with kill_nodes(self.nodes):
                    self.cluster.sleep_slots(1)
        count = self.failed_round_counts.total()
        self.load.trace.figures["faults during which a round failed"] = count
        self.load.record_observation("leaders: rounds failed", count > 0, self.failed_round_counts)

    def check_conflicts(self) -> None:
        heights = {
            node.name: fetch_ledger_metrics(node).get("conflict_height") for node in self.nodes
        }
        name = "final: no validator sees a conflicting block"
        self.load.record_observation(name, not any(heights.values()), heights)

    def read_from_repaired_validators(self) -> None:
        load, start = self.load, time.monotonic()
        indices = {self.cluster.nodes.index(node) for node in self.nodes}

        def is_complete() -> bool:
            return not indices & set(load.get_status().get("incomplete_validators", indices))

        is_repaired = poll_until(is_complete, REPAIR_TIMEOUT_SECS)
        load.record_observation("repair: all become complete", is_repaired, load.get_status())
        load.trace.figures["seconds until complete"] = time.monotonic() - start
        nodes = sorted(self.nodes, key=lambda node: node not in self.fragile_nodes)
        for node in nodes[self.profile.recovery_threshold :]:
            node.stop()
        works = load.builders.find_certified()
        works = self.rng.sample(works, min(len(works), MAX_REPAIRED_READ_COUNT))
        fetch_file = load.builders.fetch_by_receipt
        run_concurrently([partial(fetch_file, work, REPAIRED_READ) for work in works], 12)


def fail_leaders(load: Load, mocks: list[Node] | None = None, cycle_count: int = 3) -> None:
    faults = LeaderFaults(load, mocks or [])
    # It runs after the final queries.
    load.final_tasks.append(faults.read_from_repaired_validators)
    faults.inject_faults(cycle_count)


def fail_leaders_beside_liars(load: Load) -> None:
    mocks = choose_colluders(load, 2)
    load.exit_stack.callback(require_false_messages, load, (205, 216, 226, 252))
    load.exit_stack.enter_context(replace_with_mocks(load, mocks))
    fail_leaders(load, mocks)


def fail_leaders_of_an_old_network(load: Load) -> None:
    """The validators start with clocks of years ago, and then restart in the present. The ledger
    counts no time in between, so it still retains the first packages."""
    cluster, rng = load.cluster, load.create_rng()
    builders = Builders(cluster, Trace(), load.builders.files)
    cores = itertools.islice(itertools.cycle(range(load.profile.core_count)), 12)
    run_concurrently(
        [partial(builders.publish_file, random.Random(rng.random()), core, 0) for core in cores]
    )
    poll_until(lambda: load.get_status().get("first_open_slot"), REPAIR_TIMEOUT_SECS)
    cluster.kill_authority()
    cluster.command_prefix = []
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
        node.command_prefix = []
    start_nodes(cluster.nodes)
    cluster.start_authority()
    poll_until(lambda: load.get_status().get("has_schedule_ended") is False, REPAIR_TIMEOUT_SECS)
    load.trace.works += builders.trace.works
    load.run_script(partial(fail_leaders, cycle_count=1))
