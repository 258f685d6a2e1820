"""A network of unchanged `coreguard` processes on loopback, created as the operator guide says."""

import itertools
import json
import os
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import coreguard_7ca1b54f as old_client

from . import (
    BASE_PORT,
    BINARY,
    build_faketime_environment,
    build_offset_environment,
    require,
    require_within,
    send_http_request,
    wait_until,
)


@dataclass
class Result:
    """`status` is None if the process was killed at its timeout."""

    status: int | None
    stdout: str
    stderr: str

    def require_success(self):
        require(self.status == 0, f"the command exited with {self.status}: {self.stderr[-600:]}")

    @property
    def fields(self):
        self.require_success()
        return json.loads(self.stdout)

    @property
    def last_error(self):
        lines = self.stderr.strip().splitlines()
        return ([line for line in lines if line.startswith("error")] or lines or [""])[-1][:500]


def stop_process(process, signal_number=signal.SIGKILL):
    process.send_signal(signal_number)
    process.wait(30)


class Node:
    """One validator process, with its key and data directory."""

    def __init__(self, cluster, number):
        self.cluster, self.number, self.port = cluster, number, BASE_PORT + number
        self.directory = cluster.directory / f"validator-{number}"
        self.data_directory = self.directory / "data"
        self.directory.mkdir()
        self.key_path = self.directory / "validator.key"
        self.keys = cluster.generate_key(self.key_path)
        self.address = f"127.0.0.1:{self.port}"
        self.process = None
        # A program that replaces itself with the validator, such as `taskset`.
        self.command_prefix = []
        self.write_config()
        self.set_clock_offset(0)

    def write_config(self, settings="", listen_address=None):
        """`listen_address` is `self.address` by default. If it is empty, the file omits it."""
        listen_address = self.address if listen_address is None else listen_address
        (self.directory / "config.toml").write_text(
            'network_file = "../network.json"\nkey_file = "validator.key"\n'
            + 'data_directory = "data"\n'
            + (f'listen_address = "{listen_address}"\n' if listen_address else "")
            + f'[rpc]\nlisten_address = "127.0.0.1:{self.port}"\n[settings]\n{settings}\n'
        )

    def move_to_port(self, port, settings=""):
        """Restarts the validator at a `public_address`. It does not change the desired state."""
        self.stop(signal.SIGTERM)
        self.port, address = port, f"127.0.0.1:{port}"
        self.write_config(f'public_address = "{address}"\n{settings}', address)
        self.start()

    def set_clock_offset(self, offset_secs):
        """Has an effect only in a cluster with `has_fake_clocks`."""
        (self.directory / "clock.new").write_text(f"{offset_secs:+}\n")
        (self.directory / "clock.new").replace(self.directory / "clock")

    def start(self, binary=None):
        cluster, environment = self.cluster, None
        if cluster.has_fake_clocks:
            clock_path = str(self.directory / "clock")
            environment = cluster.build_clock_environment(FAKETIME_TIMESTAMP_FILE=clock_path)
        arguments = ["node", "--config", self.directory / "config.toml", "--exit-on-stdin-close"]
        command = [*self.command_prefix, binary or cluster.binary, *arguments]
        self.process = cluster.spawn_process(command, self.directory / "node.log", environment)

    def stop(self, signal_number=signal.SIGKILL):
        stop_process(self.process, signal_number)

    def has_exited(self):
        return self.process is None or self.process.poll() is not None

    def read_log(self):
        return (self.directory / "node.log").read_text()

    def send_http_request(self, path):
        return send_http_request(self.port, path)

    def call_rpc(self, method, *params, timeout_secs=5):
        call = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
        headers = {"Content-Type": "application/json"}
        status, body = send_http_request(self.port, "/", call, timeout_secs, headers)
        return json.loads(body) if status == 200 else {"error": body.decode()}

    def is_listening(self):
        return self.send_http_request("/health")[0] != 0

    def is_ready(self):
        return self.send_http_request("/ready")[0] == 200

    def has_no_backlog(self):
        return self.get_metrics("unsynced_slots", "missing_shards") == {
            "unsynced_slots": 0,
            "missing_shards": 0,
        }

    def is_whole(self):
        return self.is_ready() and self.has_no_backlog()

    def get_metrics(self, *names):
        """Returns each metric `coreguard_NAME` as its sum over all labels, or None if absent."""
        lines, metrics = self.send_http_request("/metrics")[1].decode().splitlines(), {}
        for name in names:
            prefixes = f"coreguard_{name} ", f"coreguard_{name}{{"
            values = [float(line.split()[-1]) for line in lines if line.startswith(prefixes)]
            metrics[name] = sum(values) if values else None
        return metrics

    def get_metric(self, name):
        return self.get_metrics(name)[name]

    def get_disk_bytes(self):
        output = subprocess.run(["du", "-sB1", self.data_directory], capture_output=True).stdout
        return int(output.split()[0])


class Cluster:
    """Owns every process of a test. `nodes` is the desired roster, by validator index."""

    def __init__(self, directory):
        self.directory, self.network_path = directory, directory / "network.json"
        self.processes, self.file_numbers, self.node_count = [], itertools.count(1), 0
        # These two apply to the processes that start next.
        self.binary, self.build_clock_environment = BINARY, build_faketime_environment

    def start(self, **options):
        """Takes the options of `create_network`."""
        self.create_network(**options)
        self.start_network()

    def create_network(
        self,
        validator_count=6,
        slot_ms=1000,
        epoch_slots=600,
        rotation_slots=10,
        retention_slots=403_200,
        horizon_epochs=24,
        tickets_per_validator=0,
        builder_count=1,
        rollup_settings="",
        has_fake_clocks=False,
        prepare_nodes=None,
        age_secs=0,
        state_header="",
    ):
        self.slot_ms, self.horizon_epochs = slot_ms, horizon_epochs
        self.epoch_slots, self.rotation_slots = epoch_slots, rotation_slots
        self.core_count, self.rollup_settings = validator_count // 3, rollup_settings
        self.has_fake_clocks, self.authority_key = has_fake_clocks, "authority.key"
        self.generate_key(self.authority_key)
        self.builders = [self.generate_key(f"builder-{i}.key") for i in range(builder_count)]
        self.nodes = [self.create_node() for _ in range(validator_count)]
        if prepare_nodes:
            prepare_nodes(self.nodes)
        self.write_desired_state(state_header)
        self.run_command(
            *["network", "create", "--output", "network.json", *self.get_plan_arguments()],
            *["--slot-ms", slot_ms, "--epoch-slots", epoch_slots],
            *["--rotation-slots", rotation_slots, "--retention-slots", retention_slots],
            *["--tickets-per-validator", tickets_per_validator],
            clock_offset_secs=-age_secs,
        ).require_success()
        parameters = json.loads(self.network_path.read_text())["parameters"]
        self.genesis_time = parameters["genesis_time_ms"] / 1000

    def start_network(self):
        self.start_nodes(self.nodes)
        self.start_authority()
        self.sleep_slots(2)

    def create_node(self):
        self.node_count += 1
        return Node(self, self.node_count - 1)

    def start_nodes(self, nodes, is_started=Node.is_ready):
        for node in nodes:
            node.start()
        require_within(lambda: all(map(is_started, nodes)), 60, "the validators have started")

    def wait_until_ready(self, nodes):
        require_within(lambda: all(map(Node.is_ready, nodes)), 60, "the validators are ready")

    def write_desired_state(self, header=""):
        text, cores = header, list(range(len(self.nodes) // 3))
        for node in self.nodes:
            text += f'[[validators]]\ned25519 = "{node.keys["ed25519"]}"\n'
            text += f'bandersnatch = "{node.keys["bandersnatch"]}"\naddress = "{node.address}"\n'
        for keys in self.builders:
            text += f'[[rollups]]\nbuilder = "{keys["ed25519"]}"\ncores = {cores}\n'
            text += self.rollup_settings
        (self.directory / "desired-state.new").write_text(text)
        (self.directory / "desired-state.new").replace(self.directory / "desired-state.toml")

    def replace_validator(self, index, settings=""):
        """Starts a successor for `index`, edits the desired state, and returns the predecessor."""
        predecessor, self.nodes[index] = self.nodes[index], self.create_node()
        self.nodes[index].write_config(settings)
        self.nodes[index].start()
        self.write_desired_state()
        return predecessor

    def get_plan_arguments(self):
        files = ["--key", self.authority_key, "--desired-state", "desired-state.toml"]
        return [*files, "--horizon-epochs", self.horizon_epochs]

    def get_authority_arguments(self):
        return ["network", "authority", "--network", "network.json", *self.get_plan_arguments()]

    def start_authority(self, *options):
        command = [self.binary, *self.get_authority_arguments(), *options]
        self.authority = self.spawn_process(command, self.directory / "authority.log")

    def start_gateway(self, port, *options, clock_offset_secs=0):
        arguments = ["gateway", "--network", "network.json", "--listen", f"127.0.0.1:{port}"]
        log_path = self.directory / f"gateway-{port}.log"
        environment = build_offset_environment(clock_offset_secs)
        self.spawn_process([self.binary, *arguments, *options], log_path, environment)
        is_up = wait_until(lambda: send_http_request(port, "/health")[0] == 200, 30)
        require(is_up, f"the gateway did not start: {log_path.read_text()[-300:]}")

    def open_process(self, command, **options):
        process = subprocess.Popen(list(map(str, command)), cwd=self.directory, **options)
        self.processes.append(process)
        return process

    def spawn_process(self, command, log_path, environment=None):
        with open(log_path, "ab") as log:
            streams = {"stdin": subprocess.PIPE, "stdout": log, "stderr": log}
            return self.open_process(command, env=environment, **streams)

    def run_process(self, command, timeout_secs=100, clock_offset_secs=0, stdout=subprocess.PIPE):
        environment = build_offset_environment(clock_offset_secs)
        streams = {"stdout": stdout, "stderr": subprocess.PIPE}
        process = self.open_process(command, env=environment, text=True, **streams)
        try:
            output = process.communicate(timeout=timeout_secs)
            return Result(process.returncode, *output)
        except subprocess.TimeoutExpired:
            process.kill()
            return Result(None, *process.communicate())

    def run_command(self, *arguments, **options):
        return self.run_process([self.binary, *arguments, "--json"], **options)

    def run_client(self, *arguments, **options):
        return self.run_command(*arguments, "--network", "network.json", **options)

    def run_python(self, source, *arguments, **options):
        return self.run_process([sys.executable, "-u", "-c", source, *arguments], **options)

    def generate_key(self, path, *options):
        return self.run_command("keygen", "--output", path, *options).fields

    def create_file(self, byte_count):
        path = self.directory / f"file-{next(self.file_numbers)}"
        path.write_bytes(os.urandom(byte_count))
        return path

    def submit_file(self, path, *arguments, core=0, builder_index=0, **options):
        """The receipt is written to `path` with the suffix `.receipt`."""
        return self.run_client(
            *["submit", "--key", f"builder-{builder_index}.key", "--core", core],
            *["--file", path, "--receipt", f"{path}.receipt", *arguments],
            **options,
        )

    def publish_file(self, name, *arguments, core=0, byte_count=20_000, timeout_secs=30):
        """Submits the file `name`, which is created if it is absent, or resumes `NAME.journal`."""
        if not (path := self.directory / name).exists():
            path.write_bytes(os.urandom(byte_count))
        options = ["--journal", f"{name}.journal", "--timeout-secs", timeout_secs, *arguments]
        return self.submit_file(name, *options, core=core, timeout_secs=timeout_secs + 15)

    def fetch_file(self, name, *selector, timeout_secs=40):
        """Returns whether the fetched bytes equal the file `name`, and the command's result."""
        path, output_path = self.directory / name, self.directory / f"{name}.fetched"
        output_path.unlink(missing_ok=True)
        selector = selector or ("--receipt", f"{name}.receipt")
        arguments = ["fetch", "file", *selector, "--output", output_path]
        result = self.run_client(*arguments, timeout_secs=timeout_secs)
        return result.status == 0 and output_path.read_bytes() == path.read_bytes(), result

    def get_status(self, *arguments):
        return self.run_client("status", *arguments).fields

    def get_status_fields(self, *names):
        status = self.get_status()
        return {name: status[name] for name in names}

    def is_reported_complete(self, index):
        """Returns whether `status` reaches validator `index` and calls it complete."""
        status = self.get_status("--samples", 0)
        names = ("unreachable_validators", "syncing_validators", "incomplete_validators")
        return all(index not in status[name] for name in names)

    def get_slot(self):
        """Returns the fractional slot by the correct wall clock."""
        return (time.time() - self.genesis_time) * 1000 / self.slot_ms

    def get_delay_until(self, slot):
        return max(slot - self.get_slot(), 0) * self.slot_ms / 1000

    def sleep_slots(self, slot_count):
        time.sleep(max(slot_count, 0) * self.slot_ms / 1000)

    def sleep_until(self, slot):
        time.sleep(self.get_delay_until(slot))

    def get_next_rotation(self, min_slot_count=1):
        """Returns the first slot of a rotation that is at least `min_slot_count` slots ahead."""
        rotation = (self.get_slot() + min_slot_count) // self.rotation_slots + 1
        return int(rotation) * self.rotation_slots

    def load_network(self):
        """Returns the `Network` of `old_client`, whose internals mocks and probes use."""
        return old_client.Network.load(self.network_path)

    def read_report(self, path):
        """Returns the report in the receipt of the file `path`."""
        contents = Path(f"{path}.receipt").read_bytes()
        return old_client.verify_receipt(self.load_network(), contents).report

    def get_guarantors(self, core, slot):
        """Returns the nodes that guard `core` in `slot`, which the first record must cover."""
        return [self.nodes[index] for index in self.load_network().get_guarantors(core, slot)]

    def close(self):
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()
