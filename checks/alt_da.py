"""Checks `coreguard gateway` with an OP Stack alt-DA client while processes are killed.

The client follows https://specs.optimism.io/experimental/alt-da.html and, where they differ,
op-alt-da: the response to a put is the raw commitment, and a get may have a query string.
"""

import argparse
import os
import random
import signal
import socket
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from tempfile import TemporaryDirectory

HOST = "127.0.0.1"
GENERIC_COMMITMENT_TYPE = 1
DA_LAYER_BYTES = range(127)
MAX_COMMITMENT_SIZE = 99
# From docs/gateway.md.
MAX_INPUT_SIZE = 12_607_488
NETWORK_OFFSET = 3
INPUT_SIZES = [1, 2, 4_103, 4_104, 4_105, 130_672, 1_000_000, 4_000_000, 12_000_000]
GATEWAY_TIMEOUT_SECS = 20
RETRY_TIMEOUT_SECS = 120
THROUGHPUT_SECS, THROUGHPUT_CONCURRENCY, THROUGHPUT_INPUT_SIZE = 10, 16, 130_672
NO_RESPONSE = 0


class Gateway:
    """One gateway process and the HTTP client for it."""

    def __init__(self, name: str, port: int, process: subprocess.Popen[bytes]) -> None:
        self.name, self.port, self.process = name, port, process
        self.is_killed = False

    def kill(self) -> None:
        self.is_killed = True
        self.process.kill()

    def send_request(self, path: str, body: bytes | None = None) -> tuple[int, bytes]:
        """Sends a POST if there is a `body`, and otherwise a GET. Returns the status and body."""
        method = "GET" if body is None else "POST"
        headers = {} if body is None else {"Content-Type": "application/octet-stream"}
        connection = HTTPConnection(HOST, self.port, timeout=3 * GATEWAY_TIMEOUT_SECS)
        try:
            with closing(connection):
                # Like Go's client, read a response that precedes the end of the request's body.
                with suppress(BrokenPipeError, ConnectionResetError):
                    connection.request(method, path, body, headers)
                response = connection.getresponse()
                return response.status, response.read()
        except (OSError, HTTPException) as error:
            return NO_RESPONSE, repr(error).encode()

    def put_input(self, data: bytes) -> tuple[int, bytes]:
        return self.send_request("/put", data)

    def get_input(self, commitment: bytes) -> tuple[int, bytes]:
        return self.send_request(f"/get/0x{commitment.hex()}?l1_inclusion_block_number=1")

    def is_ready(self) -> bool:
        return self.send_request("/ready")[0] == HTTPStatus.OK


class Devnet:
    """Starts the processes of a run, which end when `resources` closes."""

    def __init__(self, options: argparse.Namespace, resources: ExitStack) -> None:
        self.binary: Path = options.binary.resolve()
        self.validator_count: int = options.validators
        self.resources = resources
        self.directory = Path(resources.enter_context(TemporaryDirectory(prefix="alt-da-")))
        arguments = ["devnet", "--dir=.", f"--validators={self.validator_count}"]
        arguments += [f"--slot-ms={options.slot_ms}", "--tickets-per-validator=0"]
        process = self.spawn_process(arguments)
        if not (process.stdout and process.stdout.readline().startswith(b"ready")):
            raise RuntimeError("coreguard devnet exited before it printed 'ready'")

    def spawn_process(self, arguments: list[str]) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(
            [str(self.binary), *arguments],
            cwd=self.directory,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        self.resources.enter_context(process)
        self.resources.callback(process.terminate)
        return process

    def start_gateway(self, name: str, has_key: bool) -> Gateway:
        with socket.create_server((HOST, 0)) as listener:
            port = listener.getsockname()[1]
        arguments = ["gateway", "--network=network.json", f"--listen={HOST}:{port}"]
        arguments.append(f"--timeout-secs={GATEWAY_TIMEOUT_SECS}")
        if has_key:
            cores = ",".join(map(str, range(self.validator_count // 3)))
            arguments += ["--key=builder.key", f"--core={cores}"]
        gateway = Gateway(name, port, self.spawn_process(arguments))
        wait_until(gateway.is_ready, f"gateway {name} to be ready")
        return gateway

    def kill_validators(self, indices: list[int]) -> None:
        for index in indices:
            os.kill(int((self.directory / f"validator-{index}/pid").read_text()), signal.SIGKILL)

    def restart_validators(self, indices: list[int]) -> None:
        for index in indices:
            self.spawn_process(["node", f"--config=validator-{index}/config.toml"])


class Checker:
    """Sends requests and checks each response against the puts that were acknowledged."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.inputs: dict[bytes, bytes] = {}
        self.commitments: dict[bytes, bytes] = {}
        self.violations: list[str] = []
        self.response_counts: Counter[tuple[str, str, int]] = Counter()
        self.phase = "healthy"

    def report_violation(self, description: str) -> None:
        self.violations.append(description)
        print(f"VIOLATION in phase {self.phase}: {description}", flush=True)

    def check_status(self, request: str, response: tuple[int, bytes], *expected: int) -> None:
        status, body = response
        if status not in expected:
            self.report_violation(f"{request}: status {status}, not in {expected}: {body[:200]!r}")

    def record_response(self, gateway: Gateway, method: str, response: tuple[int, bytes]) -> None:
        with self.lock:
            self.response_counts[self.phase, method, response[0]] += 1
        expected = [200, 503, NO_RESPONSE] if gateway.is_killed else [200, 503]
        self.check_status(f"{method} on gateway {gateway.name}", response, *expected)

    def try_put(self, gateway: Gateway, data: bytes) -> bool:
        status, commitment = response = gateway.put_input(data)
        self.record_response(gateway, "put", response)
        if status != HTTPStatus.OK:
            return False
        if not is_generic_commitment(commitment):
            self.report_violation(f"{commitment.hex()} is not a short generic commitment")
        with self.lock:
            self.commitments[data] = commitment
            if self.inputs.setdefault(commitment, data) != data:
                self.report_violation(f"two inputs have the commitment {commitment.hex()}")
        return True

    def try_get(self, gateway: Gateway, commitment: bytes) -> bool:
        status, data = response = gateway.get_input(commitment)
        self.record_response(gateway, "get", response)
        if status == HTTPStatus.OK and data != self.inputs[commitment]:
            self.report_violation(f"gateway {gateway.name} corrupted {commitment.hex()}")
        return status == HTTPStatus.OK

    def put_and_get(self, data: bytes, writers: list[Gateway], readers: list[Gateway]) -> None:
        """Retries the put as a batcher does. After its 200, no reader may answer 404 or 418."""
        wait_until(
            lambda: any(self.try_put(writer, data) for writer in writers),
            f"a put of {len(data)} bytes",
        )
        for reader in readers:
            self.wait_for_get(reader, self.commitments[data])

    def wait_for_get(self, gateway: Gateway, commitment: bytes) -> None:
        wait_until(
            lambda: gateway.is_killed or self.try_get(gateway, commitment),
            f"a get of {commitment.hex()} on gateway {gateway.name}",
        )

    def get_random_inputs(self, gateway: Gateway, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.2):
            self.try_get(gateway, random.choice(list(self.inputs)))


def is_generic_commitment(commitment: bytes) -> bool:
    return (
        2 <= len(commitment) <= MAX_COMMITMENT_SIZE
        and commitment[0] == GENERIC_COMMITMENT_TYPE
        and commitment[1] in DA_LAYER_BYTES
    )


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + RETRY_TIMEOUT_SECS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {RETRY_TIMEOUT_SECS} s for {description}")
        time.sleep(0.2)


def run_concurrently(function: Callable[[bytes], object], arguments: list[bytes]) -> None:
    with ThreadPoolExecutor(THROUGHPUT_CONCURRENCY) as executor:
        list(executor.map(function, arguments))


def flip_bit(commitment: bytes, offset: int) -> bytes:
    return commitment[:offset] + bytes([commitment[offset] ^ 1]) + commitment[offset + 1 :]


def check_limits(checker: Checker, writer: Gateway, reader: Gateway) -> None:
    # Zeros are also the padding, so the first three inputs have the same segments.
    inputs = [bytes(1), bytes(2), bytes(4_104), random.randbytes(MAX_INPUT_SIZE), b"input"]
    run_concurrently(lambda data: checker.put_and_get(data, [writer], [reader]), inputs)
    checker.check_status("empty put", writer.put_input(b""), 400)
    checker.check_status("oversized put", writer.put_input(bytes(MAX_INPUT_SIZE + 1)), 413)
    checker.check_status("put without a key", reader.put_input(b"input"), 403)
    commitment = checker.commitments[b"input"]
    for foreign in [
        b"",
        bytes(33),
        *(flip_bit(commitment, offset) for offset in range(NETWORK_OFFSET)),
    ]:
        checker.check_status(f"get of 0x{foreign.hex()}", reader.get_input(foreign), 400)
    flipped = [flip_bit(commitment, offset) for offset in range(NETWORK_OFFSET, len(commitment))]
    for damaged in [commitment[:-1], commitment + b"\0", *flipped]:
        checker.check_status(f"get of 0x{damaged.hex()}", reader.get_input(damaged), 418)


def measure_puts_per_second(checker: Checker, gateway: Gateway) -> float:
    start = time.monotonic()

    def count_puts(_: int) -> int:
        put_count = 0
        while time.monotonic() < start + THROUGHPUT_SECS:
            put_count += checker.try_put(gateway, random.randbytes(THROUGHPUT_INPUT_SIZE))
        return put_count

    with ThreadPoolExecutor(THROUGHPUT_CONCURRENCY) as executor:
        put_count = sum(executor.map(count_puts, range(THROUGHPUT_CONCURRENCY)))
    return put_count / (time.monotonic() - start)


def check_kills(
    checker: Checker, devnet: Devnet, indices: list[int], writers: list[Gateway], reader: Gateway
) -> None:
    """Kills the validators `indices` and `writers[0]` while puts of every size are in progress."""
    put_count = len(checker.inputs)

    def put_and_get(data: bytes) -> None:
        checker.put_and_get(data, writers, [reader, *writers])
        checker.put_and_get(data, writers[::-1], [reader])

    with ThreadPoolExecutor() as executor:
        inputs = [random.randbytes(size) for size in INPUT_SIZES]
        load = executor.submit(run_concurrently, put_and_get, inputs)
        wait_until(lambda: len(checker.inputs) > put_count, "the first put")
        devnet.kill_validators(indices)
        writers[0].kill()
        load.result()
    run_concurrently(put_and_get, [random.randbytes(size) for size in INPUT_SIZES])


def check_outage(checker: Checker, writer: Gateway, reader: Gateway, data: bytes) -> None:
    """Without a quorum, `data` cannot be put, and no commitment can be proved to be unknown."""
    wait_until(lambda: not reader.is_ready(), "/ready to report the outage")
    # Version 0, with the length 1 and a root that no package has.
    network_tag = checker.commitments[b"input"][NETWORK_OFFSET : NETWORK_OFFSET + 4]
    unknown_commitment = b"\x01\x4a\x00" + network_tag + b"\x01" + bytes(67)
    with ThreadPoolExecutor() as executor:
        put = executor.submit(writer.put_input, data)
        get = executor.submit(reader.get_input, unknown_commitment)
        sample = random.sample(list(checker.inputs), THROUGHPUT_CONCURRENCY)
        run_concurrently(lambda commitment: checker.try_get(reader, commitment), sample)
        checker.check_status("put without a quorum", put.result(), 503)
        checker.check_status("get of an unknown commitment without a quorum", get.result(), 503)


def run_phases(checker: Checker, devnet: Devnet) -> None:
    writers = [devnet.start_gateway(name, has_key=True) for name in ["first", "second"]]
    writer, reader = writers[1], devnet.start_gateway("read-only", has_key=False)
    check_limits(checker, writer, reader)
    print(f"{measure_puts_per_second(checker, writer):.1f} puts per second", flush=True)

    third = devnet.validator_count // 3
    indices = random.sample(range(devnet.validator_count), 2 * third + 1)
    outage_input = random.randbytes(1_000)
    with ThreadPoolExecutor() as executor, ExitStack() as cleanup:
        stop_event = threading.Event()
        cleanup.callback(stop_event.set)
        background_gets = executor.submit(checker.get_random_inputs, writer, stop_event)
        checker.phase = "kills"
        check_kills(checker, devnet, indices[: third - 1], writers, reader)
        checker.phase = "no-quorum"
        devnet.kill_validators(indices[third - 1 : third])
        check_outage(checker, writer, reader, outage_input)
        checker.phase = "too-few-shards"
        devnet.kill_validators(indices[third:])
        check_outage(checker, writer, reader, outage_input)
        checker.phase = "restart"
        devnet.restart_validators(indices)
        checker.put_and_get(outage_input, [writer], [reader])
    background_gets.result()

    checker.phase = "recovered"
    reader = devnet.start_gateway("new", has_key=False)
    run_concurrently(lambda key: checker.wait_for_get(reader, key), list(checker.inputs))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="a release build of coreguard")
    parser.add_argument("--validators", type=int, default=12)
    parser.add_argument("--slot-ms", type=int, default=1_000)
    options, checker = parser.parse_args(), Checker()
    with ExitStack() as resources:
        try:
            run_phases(checker, Devnet(options, resources))
        except TimeoutError as error:
            checker.report_violation(str(error))
    for (phase, method, status), count in checker.response_counts.items():
        print(f"{phase}: {count} {method}s with {status or 'no response'}")
    print(f"{len(checker.inputs)} inputs, {len(checker.violations)} violations")
    return 1 if checker.violations else 0


if __name__ == "__main__":
    sys.exit(main())
