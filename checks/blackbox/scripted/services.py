"""The clients that run for a long time: `follow` and `gateway`."""

import http.client
import json
import random
import subprocess
from collections.abc import Sequence
from typing import Any

from blake3 import blake3

from ..cluster import BASE_PORT, COMMAND_TIMEOUT_SECS, Cluster
from ..history import Call, Content
from ..wire import encode_int, format_hex
from .trace import Fetch, FollowerOutput, Observation, Trace

# From docs/gateway.md.
VERSION_OFFSET = 2
# By version.
COMMITMENT_ROOT_RANGES = slice(11, 43), slice(17, 49)
COMMITMENT_LEN_RANGE = slice(53, 57)
CHECKSUM_LEN = 8
MAX_INPUT_LEN = 300_000
FORGED_IS_INVALID = "gateway: a false commitment gets 418, or 503"


class CursorFollower:
    """`follow` on `cores`, by default all. Each restart is a SIGKILL."""

    def __init__(
        self,
        cluster: Cluster,
        trace: Trace,
        is_final: bool = False,
        cores: Sequence[int] = (),
        options: Sequence[str] = (),
    ) -> None:
        outputs = trace.final_followers if is_final else trace.followers
        self.cluster, self.options = cluster, ["--final"] * is_final + [*options]
        self.name = f"{'final-' * is_final}follower-{len(outputs)}"
        self.output = FollowerOutput(self.name, [*(cores or range(cluster.profile.core_count))])
        self.output_path = cluster.directory / f"{self.name}.jsonl"
        outputs.append(self.output)
        self.process = self.spawn_process()

    def spawn_process(self) -> subprocess.Popen[bytes]:
        cluster = self.cluster
        cores = ",".join(map(str, self.output.cores))
        binary = cluster.new_binary if self.options else cluster.binary
        command = [str(binary), "follow", *cluster.network_options, "--json"]
        command += ["--core", cores, "--cursor", f"{self.name}.cursor", *self.options]
        log_path = cluster.directory / f"{self.name}.log"
        with self.output_path.open("wb") as output, log_path.open("ab") as log:
            return subprocess.Popen(command, cwd=cluster.directory, stdout=output, stderr=log)

    def read_entries(self) -> list[Any]:
        *lines, _partial_line = self.output_path.read_text().split("\n")
        return [json.loads(line) for line in lines]

    def find_printed_values(self, *names: str) -> set[str]:
        runs = [*self.output.runs, self.read_entries()]
        return {entry[name] for run in runs for entry in run for name in names}

    def kill_process(self) -> None:
        if (status := self.process.poll()) is not None:
            self.cluster.history.crashes.append(f"{self.name} exited by itself with {status}")
        self.process.kill()
        self.process.wait()
        self.output.runs.append(self.read_entries())

    def restart_process(self) -> None:
        self.kill_process()
        self.process = self.spawn_process()


class Gateways:
    """One gateway that puts, and another without a key that gets."""

    def __init__(self, cluster: Cluster, trace: Trace, reader_prefix: Sequence[str] = ()) -> None:
        self.cluster, self.trace = cluster, trace
        self.commitments: list[tuple[bytes, Content]] = []
        self.writer, self.reader = [f"{cluster.host}:{BASE_PORT - offset}" for offset in (1, 2)]
        self.prefixes = {self.writer: [], self.reader: reader_prefix}
        self.processes = {address: self.spawn_process(address) for address in self.prefixes}

    def spawn_process(self, address: str, *options: str) -> subprocess.Popen[bytes]:
        cluster = self.cluster
        command = [*self.prefixes[address], str(cluster.binary), "gateway", "--listen", address]
        command += [*cluster.network_options, "--timeout-secs", "15", *options]
        command += ["--key", "builder.key", "--core", "0"] * (address == self.writer)
        return cluster.spawn(command, cluster.directory / "gateway.log")

    def kill_process(self, address: str) -> None:
        if (status := self.processes[address].poll()) is not None:
            self.cluster.history.crashes.append(f"a gateway exited by itself with {status}")
        self.processes[address].kill()
        self.processes[address].communicate()

    def kill_processes(self) -> None:
        for address in self.processes:
            self.kill_process(address)

    def restart_process(self, address: str, *options: str) -> None:
        self.kill_process(address)
        self.processes[address] = self.spawn_process(address, *options)

    def send_request(
        self, address: str, path: str, body: bytes | None, **headers: str
    ) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(address, timeout=COMMAND_TIMEOUT_SECS)
        try:
            connection.request("POST" if body else "GET", path, body, headers)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            connection.close()

    def put_input(self, rng: random.Random) -> None:
        content = Content(rng.getrandbits(64), rng.randint(16, MAX_INPUT_LEN))
        data = content.generate_bytes()
        status, commitment = self.send_request(self.writer, "/put", data)
        if status == 200:
            # The package may have other inputs too, such as that of a put that has timed out.
            self.trace.gateway_roots.add(
                format_hex(commitment[COMMITMENT_ROOT_RANGES[commitment[VERSION_OFFSET]]])
            )
            self.commitments.append((commitment, content))
            self.get_input(commitment, content)

    def get_input(
        self, commitment: bytes, content: Content, purpose: str | None = None, offset: int = 0
    ) -> None:
        start, path = self.cluster.get_time(), f"/get/{format_hex(commitment)}"
        headers = {"Range": f"bytes={offset}-"} if offset else {}
        status, body = self.send_request(self.reader, path, None, **headers)
        is_success = status == (206 if offset else 200)
        log = "" if is_success else f"{status} {body[:300]!r}"
        call = Call([path], start, self.cluster.get_time(), is_success, None, log)
        is_exact = not is_success or body == content.generate_bytes()[offset:]
        self.trace.fetches.append(Fetch(call, is_exact, status in (404, 418), purpose))

    def get_random_input(self, rng: random.Random) -> None:
        if not self.commitments:
            return
        commitment, content = rng.choice(self.commitments)
        if commitment[VERSION_OFFSET] and rng.random() < 0.2:
            return self.get_false_commitment(commitment, rng)
        # Release 0.3.0 ignores `Range`.
        has_range = self.cluster.binary == self.cluster.new_binary and rng.random() < 0.5
        self.get_input(commitment, content, offset=has_range * rng.randrange(content.byte_count))

    def get_false_commitment(self, commitment: bytes, rng: random.Random) -> None:
        """Its checksum is valid, and it has another root or ends beyond the package's exports."""
        fields = bytearray(commitment[:-CHECKSUM_LEN])
        if rng.random() < 0.5:
            fields[COMMITMENT_ROOT_RANGES[1]] = rng.randbytes(32)
        else:
            fields[COMMITMENT_LEN_RANGE] = encode_int(8_000_000, 4)
        path = f"/get/{format_hex(bytes(fields) + blake3(fields).digest(CHECKSUM_LEN))}"
        status, body = self.send_request(rng.choice([self.reader, self.writer]), path, None)
        evidence = f"{path}: {status} {body[:300]!r}"
        self.trace.observations.append(
            Observation(FORGED_IS_INVALID, status in (418, 503), evidence)
        )

    def fetch_proof(self, commitment: bytes) -> None:
        status, body = self.send_request(self.reader, f"/proof/{format_hex(commitment)}", None)
        if status == 200:
            self.trace.commitment_proofs[commitment.hex()] = body.hex()
