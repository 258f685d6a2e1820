"""Runs the `coreguard` binary, and mock validators that send prepared replies."""

import asyncio
import json
import os
import random
import select
import signal
import socket
import subprocess
from collections.abc import Callable
from contextlib import ExitStack, asynccontextmanager, contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

from aioquic.asyncio.server import serve
from aioquic.quic.configuration import QuicConfiguration

from coreguard import CoreguardError, Cursor, Follower, Network, Report, build_package, load_key
from coreguard.codec import encode_blob, encode_int
from coreguard.crypto import compute_hash
from coreguard.transport import Connection, build_certificate, get_alpn

BINARY = os.environ.get("COREGUARD_BINARY", Path(__file__).parents[2] / "target/debug/coreguard")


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
        (node_directory / "config.toml").write_text(
            'network_file = "../network.json"\nkey_file = "validator.key"\n'
            'data_directory = "data"\n'
        )
        keys = run_cli("keygen", output=node_directory / "validator.key")
        text += f'[[validators]]\naddress = "127.0.0.1:{reserve_port()}"\n'
        text += f'ed25519 = "{keys["ed25519"]}"\nbandersnatch = "{keys["bandersnatch"]}"\n'
    (directory / "desired-state.toml").write_text(text)
    return text


async def assert_idle_until(follower: Follower, is_reached: Callable[[Cursor], bool]) -> None:
    """Runs `follower` until `is_reached(cursor)`, and cancels it. It must return no package."""
    task = asyncio.ensure_future(anext(follower))
    async with asyncio.timeout(30):
        while not is_reached(follower.cursor) and not task.done():
            await asyncio.sleep(0.05)
    assert task.cancel(), task.result()
    await asyncio.wait([task])


def generate_data(size, seed=0):
    return random.Random(f"{size}/{seed}").randbytes(size)


def sign_report(devnet, receipt, encoding):
    """Returns the file of `receipt` with another report, signed with the devnet's keys."""
    network, report_hash = devnet.network, compute_hash(encoding)

    def sign_message(index, message):
        return index, devnet.load_validator_key(index).sign(message)

    def sign_assurance(index):
        shard_index = encode_int(network.parameters.get_shard_index(receipt.report.core, index), 2)
        return sign_message(index, b"coreguard_assurance" + network.id + report_hash + shard_index)

    guarantee, certificate = receipt.guarantee, receipt.certificate
    signatures = [
        sign_message(index, b"jam_guarantee" + report_hash) for index, _ in guarantee.signatures
    ]
    assurances = [sign_assurance(index) for index, _ in certificate.assurances]
    report = replace(receipt.report, encoding=encoding)
    guarantee = replace(guarantee, report=report, signatures=signatures)
    certificate = replace(certificate, assurances=assurances)
    return replace(receipt, guarantee=guarantee, certificate=certificate).encode()


class Deployment:
    """The files of a running network, in the layout of `coreguard devnet`."""

    def __init__(self, directory):
        self.directory = directory
        self.network_path, self.key_path = directory / "network.json", directory / "builder.key"
        self.network, self.key = Network.load(self.network_path), load_key(self.key_path)

    def build_package(self, core, data, **options):
        return build_package(self.network, self.key, core, data, **options)

    def get_validator(self, index):
        return self.network.records[0].roster.validators[index]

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

    def load_validator_key(self, index):
        return load_key(self.directory / f"validator-{index}/validator.key")

    def get_guarantor_indices(self, core):
        return list(self.network.get_guarantors(core, self.network.parameters.get_current_slot()))

    async def wait_for_slot(self, slot: int) -> None:
        while self.network.parameters.get_current_slot() < slot:
            await asyncio.sleep(0.1)

    async def wait_for_all_holders(self, report: Report) -> None:
        """Waits until every validator holds its shard (CE 232). A receipt shows only a quorum."""

        async def is_holder(index: int) -> bool:
            with suppress(CoreguardError):
                [reply] = await self.send_request(index, 232, [report.position.encode()], 1)
                return bool(reply == encode_blob(b"\1"))
            return False

        async with asyncio.timeout(60):
            for index in range(self.network.parameters.validator_count):
                while not await is_holder(index):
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

    @asynccontextmanager
    async def connect(self, index):
        connection = await Connection.dial(self.network.id, self.get_validator(index))
        try:
            yield connection
        finally:
            connection.disconnect()

    async def send_request(self, index, kind, messages, reply_count):
        async with self.connect(index) as connection:
            return await connection.send_request(kind, messages, reply_count, 1 << 24)

    @asynccontextmanager
    async def mock_validators(self, indices, replies_by_kind):
        """Yields a network in which mocks have the addresses of `indices`, and the kinds received.

        A mock answers with `replies_by_kind[kind]`, and is silent on other streams.
        """
        received_kinds, servers, tasks, writers = [], [], [], []

        async def send_replies(reader, writer):
            writers.append(writer)
            [kind] = await reader.readexactly(1)
            received_kinds.append(kind)
            if kind in replies_by_kind:
                for reply in replies_by_kind[kind]:
                    writer.write(encode_int(len(reply), 4) + reply)
                writer.write_eof()

        def accept_stream(reader, writer):
            tasks.append(asyncio.create_task(send_replies(reader, writer)))

        [record] = self.network.records
        validators = list(record.roster.validators)
        for index in indices:
            key = self.load_validator_key(index)
            configuration = QuicConfiguration(
                is_client=False,
                alpn_protocols=[get_alpn(self.network.id)],
                certificate=build_certificate(key),
                private_key=key,
            )
            servers.append(
                await serve(
                    "127.0.0.1", 0, configuration=configuration, stream_handler=accept_stream
                )
            )
            assert servers[-1]._transport
            _, port = servers[-1]._transport.get_extra_info("sockname")
            validators[index] = replace(validators[index], port=port)
        record = replace(record, roster=replace(record.roster, validators=tuple(validators)))
        try:
            yield replace(self.network, records=(record,)), received_kinds
        finally:
            for resource in [*writers, *servers]:
                resource.close()
