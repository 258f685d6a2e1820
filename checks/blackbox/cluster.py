"""A network on loopback, set up with the commands that an operator would use."""

import json
import os
import random
import select
import signal
import socket
import subprocess
import time
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from .history import Call, History, Outage
from .namespaces import PRIVATE_HOST

# Below the kernel's ephemeral range, so that no client takes the port of a killed validator.
BASE_PORT = int(os.environ.get("BASE_PORT", 21_000))
COMMAND_TIMEOUT_SECS = 90
START_TIMEOUT_SECS = 30
HORIZON_ARGUMENTS = ["--horizon-epochs", "2"]
# The first record covers the horizon, so this is the first epoch that an edit can change.
HANDOVER_EPOCH = 3


class Node:
    """One validator process, with its key and data directory."""

    def __init__(self, cluster: "Cluster", number: int) -> None:
        self.cluster, self.binary = cluster, cluster.binary
        self.name = f"node-{number}"
        self.directory = cluster.directory / self.name
        self.data_directory = self.directory / "data"
        self.port = BASE_PORT + number
        self.address = f"{cluster.host}:{self.port}"
        self.directory.mkdir()
        self.keys = cluster.generate_key(f"{self.name}/validator.key")
        self.key: str = self.keys["ed25519"]
        self.write_config(self.address)
        # A program that replaces itself with the validator, such as `env` or `taskset`.
        self.command_prefix: list[str] = []
        self.options: list[str] = []
        self.process: subprocess.Popen[bytes] | None = None
        self.past_pids: list[int] = []
        self.outage: Outage | None = None

    def write_config(self, listen_address: str, public_address: str | None = None) -> None:
        settings = f'public_address = "{public_address}"\n' if public_address else ""
        settings += 'shard_relay = "always"\n' if self.cluster.profile.has_relays else ""
        settings += "" if self.cluster.profile.has_caches else "cache_mib = 0\n"
        (self.directory / "config.toml").write_text(
            'network_file = "../network.json"\nkey_file = "validator.key"\n'
            f'data_directory = "data"\nlisten_address = "{listen_address}"\n'
            f'[rpc]\nlisten_address = "{self.address}"\n[settings]\n{settings}'
        )

    def format_entry(self) -> str:
        fields = {**self.keys, "address": self.address}
        return "[[validators]]\n" + "".join(f'{name} = "{fields[name]}"\n' for name in fields)

    def begin_outage(self) -> Outage:
        if self.outage is None:
            self.outage = Outage(self.key, self.cluster.get_time())
            self.cluster.history.outages.append(self.outage)
        return self.outage

    def end_outage(self) -> None:
        if self.outage:
            self.outage.end, self.outage = self.cluster.get_time(), None

    def spawn(self) -> None:
        self.begin_outage().spawn_time = self.cluster.get_time()
        arguments = ["node", "--config", f"{self.name}/config.toml", "--exit-on-stdin-close"]
        command: list[str | Path] = [*self.command_prefix, self.binary, *arguments, *self.options]
        self.process = self.cluster.spawn(command, self.directory / "node.log")
        self.past_pids.append(self.process.pid)

    def wait_until_listening(self) -> None:
        """The RPC port opens once the node serves peers."""
        deadline = time.monotonic() + START_TIMEOUT_SECS
        while self.process and self.process.poll() is None and time.monotonic() < deadline:
            with socket.socket() as probe:
                if probe.connect_ex((self.cluster.host, self.port)) == 0:
                    return self.end_outage()
            time.sleep(0.02)
        self.cluster.history.crashes.append(f"{self.name} did not start")

    def start(self) -> None:
        self.spawn()
        self.wait_until_listening()

    def send_signal(self, number: signal.Signals) -> None:
        if self.process:
            self.process.send_signal(number)

    def stop(self, number: signal.Signals = signal.SIGKILL) -> None:
        if self.process is None:
            return
        if (status := self.process.poll()) is not None:
            self.cluster.history.crashes.append(f"{self.name} exited by itself with {status}")
        # A process that is killed while it starts gets an outage of its own, without a gap.
        previous, self.outage = self.outage, None
        outage = self.begin_outage()
        if previous:
            previous.end = outage.start
        self.process.send_signal(number)
        try:
            self.process.wait(START_TIMEOUT_SECS)
        except subprocess.TimeoutExpired:
            self.cluster.history.crashes.append(f"{self.name} ignored {number.name}")
            self.process.kill()
        self.process.communicate()
        self.process, outage.exit_time = None, self.cluster.get_time()


class Cluster:
    """Owns every process of a run. `nodes` are the first validators; `successors` replace some."""

    def __init__(
        self, binary: Path, previous_binary: Path | None, directory: Path, history: History
    ) -> None:
        # Clients run `self.binary`. Each validator has its own.
        self.binary, self.new_binary = previous_binary or binary, binary
        self.directory, self.history = directory, history
        self.profile = history.profile
        # An address of its own lets runs share a machine.
        self.host = "127." + ".".join(str(random.randrange(2, 255)) for _ in range(3))
        if self.profile.has_private_address:
            self.host = PRIVATE_HOST
        self.genesis_time = 0.0
        # Runs once every validator has stopped.
        self.exit_stack = ExitStack()
        # As in `Node`, for commands and the authority.
        self.command_prefix: list[str] = []
        self.network_options = ["--network", "network.json"]
        self.authority: subprocess.Popen[bytes] | None = None
        self.authority_key_file = "authority.key"
        self.builder_key = self.generate_key("builder.key")["ed25519"]
        self.further_builder_keys: list[str] = []
        # Each builder key that a desired state has listed so far.
        self.past_builder_keys: set[str] = set()
        self.builder_cores = list(range(self.profile.core_count))
        # Text of the desired-state file.
        self.further_entries = ""
        self.generate_key("unauthorized.key")
        self.generate_key(self.authority_key_file)
        count = self.profile.validator_count
        successor_count = count // 6 if self.profile.has_schedule_changes else 0
        self.nodes = [Node(self, number) for number in range(count)]
        self.successors = [Node(self, count + number) for number in range(successor_count)]
        self.predecessors = self.nodes[:successor_count]
        self.final_nodes = self.successors + self.nodes[successor_count:]
        self.handover_slot = HANDOVER_EPOCH * self.profile.epoch_slots

    def list_all_nodes(self) -> list[Node]:
        return self.nodes + self.successors

    def add_node(self) -> Node:
        self.successors.append(Node(self, len(self.list_all_nodes())))
        return self.successors[-1]

    def start(self) -> None:
        profile, history = self.profile, self.history
        self.write_desired_state(self.nodes)
        arguments = ["network", "create", "--output", "network.json", *self.get_plan_arguments()]
        for name in ["slot_ms", "rotation_slots", "epoch_slots", "retention_slots"]:
            arguments += ["--" + name.replace("_", "-"), str(getattr(profile, name))]
        arguments += ["--tickets-per-validator", str(profile.tickets_per_validator)]
        history.network_id = self.run_setup_command(arguments)["network_id"]
        history.network_json = (self.directory / "network.json").read_text()
        self.genesis_time = json.loads(history.network_json)["parameters"]["genesis_time_ms"] / 1e3
        self.write_desired_state(self.final_nodes)
        start_nodes(self.nodes)
        for node in self.successors:
            node.begin_outage()
        self.start_authority()

    def close(self) -> None:
        self.kill_authority()
        for node in self.list_all_nodes():
            node.stop()
            log_path = node.directory / "node.log"
            if log_path.exists() and "panicked" in log_path.read_text():
                self.history.crashes.append(f"{node.name} panicked")
        self.exit_stack.close()

    def write_desired_state(self, nodes: list[Node], next_key: Any = None) -> None:
        builder_keys = [self.builder_key, *self.further_builder_keys]
        self.past_builder_keys.update(builder_keys)
        revoked_keys = sorted(self.past_builder_keys.difference(builder_keys))
        text = f"revoked = {revoked_keys}\n" if revoked_keys else ""
        # Earlier releases refuse this key.
        text += "" if self.profile.has_upgrade else f"block_ms = {self.profile.block_ms}\n"
        if next_key:
            text += f'next_authority = "{next_key["ed25519"]}"\n'
            text += f'next_authority_proof = "{next_key["next_authority_proof"]}"\n'
        for key in builder_keys:
            text += f'[[rollups]]\nbuilder = "{key}"\ncores = {self.builder_cores}\n'
        text += self.further_entries
        path = self.directory / "desired-state.new"
        path.write_text(text + "".join(node.format_entry() for node in nodes))
        path.replace(self.directory / "desired-state.toml")

    def get_plan_arguments(self) -> list[str]:
        files = ["--key", self.authority_key_file, "--desired-state", "desired-state.toml"]
        return files + HORIZON_ARGUMENTS

    def start_authority(self, binary: Path | None = None) -> None:
        arguments = ["network", "authority", "--network", "network.json"]
        arguments += self.get_plan_arguments()
        if self.profile.has_schedule_changes:
            # The faults are planned around `handover_slot`, so they must not defer it.
            arguments.append("--ignore-incomplete-successors")
        log_path = self.directory / "authority.log"
        self.authority = self.spawn(
            [*self.command_prefix, binary or self.binary, *arguments], log_path
        )

    def kill_authority(self) -> None:
        if self.authority:
            self.authority.kill()
            self.authority.communicate()
            self.authority = None

    def get_time(self) -> float:
        """Returns the slots since genesis."""
        return (time.time() - self.genesis_time) * 1e3 / self.profile.slot_ms

    def sleep_slots(self, slot_count: float) -> None:
        time.sleep(max(slot_count, 0) * self.profile.slot_ms / 1e3)

    def sleep_until(self, slot: float) -> None:
        self.sleep_slots(slot - self.get_time())

    def spawn(self, command: Sequence[str | Path], log_path: Path) -> subprocess.Popen[bytes]:
        with log_path.open("ab") as log:
            return subprocess.Popen(
                command, cwd=self.directory, stdin=subprocess.PIPE, stdout=log, stderr=log
            )

    def generate_key(self, path: str, *options: str) -> Any:
        return self.run_setup_command(["keygen", "--output", path, *options])

    def run_setup_command(self, arguments: list[str]) -> Any:
        call = self.run_command(arguments)
        if not call.is_success:
            raise RuntimeError(f"coreguard {' '.join(arguments)} failed: {call.log}")
        return call.result

    def run_client_command(
        self,
        *arguments: str,
        kill_after_secs: float | None = None,
        binary: Path | None = None,
        is_timed_from_log: bool = False,
    ) -> Call:
        return self.run_program(
            [*self.command_prefix, binary or self.binary],
            [*arguments, *self.network_options, "--json"],
            kill_after_secs,
            is_timed_from_log,
        )

    def run_command(
        self, arguments: list[str], kill_after_secs: float | None = None, binary: Path | None = None
    ) -> Call:
        return self.run_program(
            [*self.command_prefix, binary or self.binary], [*arguments, "--json"], kill_after_secs
        )

    def run_program(
        self,
        program: Sequence[str | Path],
        arguments: list[str],
        kill_after_secs: float | None,
        is_timed_from_log: bool = False,
    ) -> Call:
        """Without `kill_after_secs`, a timeout is recorded as a hang. With 0, or with
        `is_timed_from_log`, it counts from the first log line that names a package. If the program
        has printed its result when it is killed, it has succeeded."""
        start, pipe = self.get_time(), subprocess.PIPE
        process = subprocess.Popen(
            [*program, *arguments], cwd=self.directory, stdout=pipe, stderr=pipe, text=True
        )
        log_start = ""
        if (is_timed_from_log or kill_after_secs == 0) and process.stderr:
            log_start = read_until_package(process.stderr.fileno())
        try:
            timeout_secs = COMMAND_TIMEOUT_SECS if kill_after_secs is None else kill_after_secs
            output, log = process.communicate(timeout=timeout_secs)
            is_success, is_crash = process.returncode == 0, process.returncode not in (0, 1)
        except subprocess.TimeoutExpired:
            process.kill()
            output, log = process.communicate()
            is_success, is_crash = output.endswith("}\n"), kill_after_secs is None
        log = log_start + log
        if is_crash or "panicked" in log:
            self.history.crashes.append(f"{arguments} exited with {process.returncode}")
        result = json.loads(output) if is_success else None
        return Call(arguments, start, self.get_time(), is_success, result, log)


def read_until_package(descriptor: int) -> str:
    """Returns a log up to its first package hash, its end, or a silence of COMMAND_TIMEOUT_SECS."""
    log, log_poll = b"", select.poll()
    log_poll.register(descriptor, select.POLLIN)
    while b"package 0x" not in log and log_poll.poll(COMMAND_TIMEOUT_SECS * 1e3):
        if not (data := os.read(descriptor, 1 << 16)):
            break
        log += data
    return log.decode(errors="replace")


def start_nodes(nodes: list[Node]) -> None:
    for node in nodes:
        node.spawn()
    for node in nodes:
        node.wait_until_listening()
