"""Runs networks of the `coreguard` binary."""

import asyncio
import json
import os
import random
import select
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

from coreguard import Network, Program, build_package, load_key

ROOT = Path(__file__).parents[2]
BINARY = os.environ.get("COREGUARD_BINARY", ROOT / "target/debug/coreguard")


def build_command(*arguments, **options):
    flags = (f"--{name.replace('_', '-')}={value}" for name, value in options.items())
    return [BINARY, *arguments, *flags]


def run_cli(*arguments, **options):
    """Returns the JSON result of a command that must succeed."""
    command = build_command(*arguments, "--json", **options)
    return json.loads(subprocess.check_output(command, timeout=60))


@contextmanager
def start_cli(*arguments, **options):
    """Runs a command until the block ends."""
    command = build_command(*arguments, **options)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def start_devnet(**options):
    with (
        TemporaryDirectory() as directory,
        start_cli("devnet", dir=directory, tickets_per_validator=0, **options) as process,
    ):
        assert process.stdout.readline().startswith("ready")
        yield Deployment(Path(directory))


def reserve_port() -> int:
    """Returns a port that no other test gets until this process ends. It is below the ephemeral
    range, from which any client could take it while its validator is stopped."""
    for port in random.SystemRandom().sample(range(2_000, 10_000), 100):
        with (
            suppress(OSError),
            socket.socket(socket.AF_UNIX) as lock,
            socket.socket(type=socket.SOCK_DGRAM) as udp_socket,
            socket.socket() as tcp_socket,
        ):
            lock.bind(f"\0coreguard-test-port-{port}")
            udp_socket.bind(("127.0.0.1", port))
            tcp_socket.bind(("127.0.0.1", port))
            lock.detach()
            return port
    raise RuntimeError("found no free port from 2000 to 9999")


def write_desired_state(directory, validator_count):
    """Generates the builder's and validators' keys and configurations, and returns the TOML."""
    builder = run_cli("keygen", output=directory / "builder.key")["ed25519"]
    text = f'[[rollups]]\nbuilder = "{builder}"\ncores = [0, 1]\n'
    for index in range(validator_count):
        node_directory = directory / f"validator-{index}"
        node_directory.mkdir()
        address = f"127.0.0.1:{reserve_port()}"
        (node_directory / "config.toml").write_text(
            'network_file = "../network.json"\nkey_file = "validator.key"\n'
            f'data_directory = "data"\nlisten_address = "{address}"\n'
        )
        keys = run_cli("keygen", output=node_directory / "validator.key")
        text += f'[[validators]]\naddress = "{address}"\n'
        text += f'ed25519 = "{keys["ed25519"]}"\nbandersnatch = "{keys["bandersnatch"]}"\n'
    (directory / "desired-state.toml").write_text(text)
    return text


def generate_data(size, seed=0):
    return random.Random(f"{size}/{seed}").randbytes(size)


def load_program(name, export_count=0, **options):
    return Program((ROOT / f"programs/blobs/{name}.jam").read_bytes(), export_count, **options)


class Deployment:
    """The files of a running network, in the layout of `coreguard devnet`."""

    def __init__(self, directory):
        self.directory = directory
        self.network_path, self.key_path = directory / "network.json", directory / "builder.key"
        self.network, self.key = Network.load(self.network_path), load_key(self.key_path)

    def build_package(self, core, data, **options):
        return build_package(self.network, self.key, core, data, **options)

    @contextmanager
    def start_nodes(self, indices):
        """Runs the validators that `write_desired_state` has configured, until the block ends."""
        with ExitStack() as processes:
            for index in indices:
                config_path = self.directory / f"validator-{index}/config.toml"
                processes.enter_context(start_cli("node", config=config_path))
            yield

    def kill_validators(self, indices):
        """Kills validators of `coreguard devnet`, and waits until their ports are free."""
        for index in indices:
            descriptor = os.pidfd_open(int((self.directory / f"validator-{index}/pid").read_text()))
            signal.pidfd_send_signal(descriptor, signal.SIGKILL)
            select.select([descriptor], [], [])
            os.close(descriptor)

    async def wait_for_slot(self, slot: int) -> None:
        while self.network.parameters.get_current_slot() < slot:
            await asyncio.sleep(0.1)

    async def wait_for_ledger(self) -> None:
        command = build_command("status", "--json", network=self.network_path, samples=0)
        async with asyncio.timeout(60):
            while True:
                # The command fails while too few validators have started.
                output = subprocess.run(command, stdout=subprocess.PIPE, timeout=60).stdout
                if json.loads(output or "{}").get("is_ledger_halted") is False:
                    return
                await asyncio.sleep(0.1)

    def submit_with_cli(self, core, data):
        """Returns the CLI's result and the contents of its receipt file."""
        file, receipt = self.directory / "cli.bin", self.directory / "cli.receipt"
        file.write_bytes(data)
        paths = {"network": self.network_path, "key": self.key_path, "receipt": receipt}
        return run_cli("submit", core=core, file=file, **paths), receipt.read_bytes()

    def verify_with_cli(self, receipt, data):
        file, path = self.directory / "python.bin", self.directory / "python.receipt"
        file.write_bytes(data)
        path.write_bytes(receipt.encode())
        return run_cli("verify", path, network=self.network_path, file=file)

    def run_script(self, script, *arguments, prefix=()):
        """Runs `script` in a new interpreter, in which `network` and `key` are defined."""
        prelude = "import asyncio, os, sys\nfrom coreguard import *\n"
        prelude += "network, key = Network.load('network.json'), load_key('builder.key')\n"
        command = [*prefix, sys.executable, "-c", prelude + script, *arguments]
        return subprocess.run(
            command, cwd=self.directory, capture_output=True, text=True, timeout=120
        )
