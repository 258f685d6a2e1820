"""The clients that run for a long time: `follow` and `gateway`."""

import http.client
import json
import random
import subprocess
from collections.abc import Sequence
from typing import Any

from ..cluster import BASE_PORT, COMMAND_TIMEOUT_SECS, Cluster
from ..history import Call, Content
from ..wire import format_hex
from .trace import Fetch, FollowerOutput, Trace

# From docs/gateway.md.
COMMITMENT_ROOT_RANGE = slice(17, 49)


class CursorFollower:
    """`follow` on every core. Each restart is a SIGKILL."""

    def __init__(self, cluster: Cluster, trace: Trace) -> None:
        self.cluster, self.name = cluster, f"follower-{len(trace.followers)}"
        self.output = FollowerOutput()
        self.output_path = cluster.directory / f"{self.name}.jsonl"
        trace.followers.append(self.output)
        self.process = self.spawn_process()

    def spawn_process(self) -> subprocess.Popen[bytes]:
        cluster = self.cluster
        cores = ",".join(map(str, range(cluster.profile.core_count)))
        command = [str(cluster.binary), "follow", *cluster.network_options, "--json"]
        command += ["--core", cores, "--cursor", f"{self.name}.cursor"]
        log_path = cluster.directory / f"{self.name}.log"
        with self.output_path.open("wb") as output, log_path.open("ab") as log:
            return subprocess.Popen(command, cwd=cluster.directory, stdout=output, stderr=log)

    def read_entries(self) -> list[Any]:
        *lines, _partial_line = self.output_path.read_text().split("\n")
        return [json.loads(line) for line in lines]

    def find_printed_roots(self) -> set[str]:
        runs = [*self.output.runs, self.read_entries()]
        return {entry["segments_root"] for run in runs for entry in run}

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
        arguments = ["gateway", *cluster.network_options, "--timeout-secs", "15", "--listen"]
        self.processes = [
            cluster.spawn(
                [*prefix, cluster.binary, *arguments, *options], cluster.directory / "gateway.log"
            )
            for prefix, options in [
                ([], [self.writer, "--key", "builder.key", "--core", "0"]),
                (reader_prefix, [self.reader]),
            ]
        ]

    def kill_processes(self) -> None:
        for process in self.processes:
            if (status := process.poll()) is not None:
                self.cluster.history.crashes.append(f"a gateway exited by itself with {status}")
            process.kill()
            process.communicate()

    def send_request(self, address: str, path: str, body: bytes | None) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(address, timeout=COMMAND_TIMEOUT_SECS)
        try:
            connection.request("POST" if body else "GET", path, body)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            connection.close()

    def put_input(self, rng: random.Random) -> None:
        content = Content(rng.getrandbits(64), rng.randint(16, 300_000))
        data = content.generate_bytes()
        status, commitment = self.send_request(self.writer, "/put", data)
        if status == 200:
            # The package may have other inputs too, such as that of a put that has timed out.
            self.trace.gateway_roots.add(format_hex(commitment[COMMITMENT_ROOT_RANGE]))
            self.commitments.append((commitment, content))
            self.get_input(commitment, content)

    def get_input(self, commitment: bytes, content: Content, purpose: str | None = None) -> None:
        start, path = self.cluster.get_time(), f"/get/{format_hex(commitment)}"
        status, body = self.send_request(self.reader, path, None)
        log = "" if status == 200 else f"{status} {body!r}"
        call = Call([path], start, self.cluster.get_time(), status == 200, None, log)
        is_exact = status != 200 or body == content.generate_bytes()
        self.trace.fetches.append(Fetch(call, is_exact, status in (404, 418), purpose))

    def get_random_input(self, rng: random.Random) -> None:
        if self.commitments:
            self.get_input(*rng.choice(self.commitments))
