"""The clients and receipts of a previous release, against upgraded validators."""

import copy
import random
import subprocess
import sys
from pathlib import Path

from .clients import COMMAND_READ_KINDS, Clients, take_file
from .history import Content, Submission, Verification

REPOSITORY = Path(__file__).parents[2]
PYTHON_SCRIPT = Path(__file__).with_name("previous_python_client.py")


class PreviousRelease:
    """The directory of `binary` is named after the commit that has the Python client."""

    def __init__(self, clients: Clients, binary: Path) -> None:
        self.clients, self.cluster, self.binary = clients, clients.cluster, binary
        # They share the certified packages with the upgraded clients.
        self.old_clients = copy.copy(clients)
        self.old_clients.binary = binary
        # Its cursor file is then continued by the new release.
        self.has_follow = b"\n  follow " in subprocess.check_output([binary, "--help"])
        self.source_directory = self.cluster.directory / "previous-python"
        self.source_directory.mkdir()
        command = ["git", "archive", f"{binary.parent.name}:python/src"]
        archive = subprocess.check_output(command, cwd=REPOSITORY)
        subprocess.run(["tar", "-x", "-C", self.source_directory], input=archive, check=True)

    def run_python_client(self, rng: random.Random) -> None:
        clients, cluster = self.clients, self.cluster
        content = Content(rng.getrandbits(64), rng.randint(16, 200_000))
        core = rng.randrange(cluster.profile.core_count)
        # From 0.4.0 on, the Python client only binds the library of that release's command line.
        if (self.source_directory / "coreguard/_native.pyi").exists():
            self.old_clients.submit_file(content, [core], [], [])
            return
        file, receipt_path = clients.write_file(content.generate_bytes()), clients.create_path()
        arguments = [str(item) for item in (self.source_directory, core, file, receipt_path)]
        call = cluster.run_program([sys.executable, PYTHON_SCRIPT], arguments, None)
        if call.is_success:
            # The command line describes the receipt, which the history's checks then verify.
            description = cluster.run_client_command("verify", str(receipt_path)).result
            call.is_success, call.result = call.result["is_exact"], description
        receipt = take_file(receipt_path)
        submission = Submission(call, content, [core], [], None, receipt.hex() if receipt else None)
        cluster.history.submissions.append(submission)
        if call.is_success:
            clients.certified.append(submission)

    def check_upgraded_network(self, rng: random.Random) -> None:
        clients, cluster = self.clients, self.cluster
        for submission in clients.certified:
            path = clients.write_file(bytes.fromhex(submission.receipt or ""))
            call = cluster.run_client_command("verify", str(path))
            cluster.history.verifications.append(Verification(call, "intact", True))
        clients = self.old_clients
        for core in range(cluster.profile.core_count):
            self.run_python_client(rng)
            source = clients.submit_file(Content(rng.getrandbits(64), 3_000_000), [core], [], [])
            sources = [source, clients.certified[core]] if source.call.is_success else []
            cluster.history.reads += [
                clients.read_with_command(item, kind, rng)
                for item in sources
                for kind in COMMAND_READ_KINDS
            ]
            clients.list_core(core)
