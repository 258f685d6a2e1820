"""The operator guide's procedures and the documented limits, each taken to its exact boundary."""

import random
import signal
import time
import urllib.request
from collections.abc import Callable
from functools import partial
from typing import Any

from .clients import Clients
from .cluster import Cluster, Node, start_nodes
from .forgeries import forge_receipts
from .history import Content, Submission
from .package_checks import NO_CRASH, PackageChecker, describe_call
from .run import RECOVERY_TIMEOUT_SECS, run_concurrently
from .verdict import Verdict

MAX_FILE_LEN = 12_607_488
REFUSAL_TIMEOUT_SECS = 4


def wait_until(is_satisfied: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECS
    while not is_satisfied():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {RECOVERY_TIMEOUT_SECS} s until {description}")
        time.sleep(0.1)


def is_ready(node: Node) -> bool:
    try:
        urllib.request.urlopen(f"http://{node.address}/ready", timeout=5).close()
    except OSError:
        return False
    return True


class Procedures:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.profile, self.clients = cluster, cluster.profile, Clients(cluster)
        self.rng, self.verdict = random.Random(seed), Verdict()

    def check_all(self) -> Verdict:
        self.wait_until_ready()
        largest = self.check_file_limit()
        self.check_forgeries(largest)
        self.check_foreign_directory()
        self.check_rolling_upgrade()
        self.check_thresholds()
        self.check_authority_outage(largest)
        self.cluster.close()
        history = self.cluster.history
        checker = PackageChecker(history, self.verdict)
        for submission in history.submissions:
            checker.check_submission(submission)
        self.verdict.check_item(NO_CRASH, not history.crashes, history.crashes)
        return self.verdict

    def wait_until_ready(self) -> None:
        wait_until(lambda: all(map(is_ready, self.cluster.nodes)), "every validator is ready")

    def get_status(self) -> Any:
        return self.cluster.run_setup_command(["status", "--groups", "--network", "network.json"])

    def check_submit(
        self, name: str, should_succeed: bool, core: int = 0, byte_count: int = 50_000
    ) -> Submission:
        content = Content(self.rng.getrandbits(64), byte_count)
        timeout_secs = RECOVERY_TIMEOUT_SECS if should_succeed else REFUSAL_TIMEOUT_SECS
        submission = self.clients.submit_file(content, [core], [], [], None, timeout_secs)
        call = submission.call
        self.verdict.check_item(name, call.is_success == should_succeed, describe_call(call))
        return submission

    def check_each_core(self, name: str) -> None:
        cores = range(self.profile.core_count)
        run_concurrently([partial(self.check_submit, name, True, core) for core in cores])

    def check_read(self, name: str, source: Submission) -> None:
        read = self.clients.read_with_command(source, "bundle", self.rng)
        self.verdict.check_item(name, read.actual == read.expected, describe_call(read.call))

    def check_file_limit(self) -> Submission:
        name = "limit: the largest file of one package is certified, and a larger one is split"
        data = self.rng.randbytes(MAX_FILE_LEN + 1)
        file = str(self.clients.write_file(data))
        receipt, copy = self.clients.create_path(), self.clients.create_path()
        options = ["--key", "builder.key", "--core", "0", "--receipt", str(receipt)]
        call = self.clients.run_command("submit", *options, "--file", file)
        is_split = call.is_success and call.result["part_count"] == 2
        self.verdict.check_item(name, is_split, describe_call(call))
        call = self.clients.run_command(
            "fetch", "file", "--receipt", str(receipt), "--output", str(copy)
        )
        is_exact = call.is_success and copy.read_bytes() == data
        self.verdict.check_item(name, is_exact, describe_call(call))
        return self.check_submit(name, True, byte_count=MAX_FILE_LEN)

    def check_forgeries(self, source: Submission) -> None:
        receipt = bytes.fromhex(source.receipt or "")
        for description, data in [("intact", receipt), *forge_receipts(receipt)]:
            call = self.cluster.run_client_command("verify", str(self.clients.write_file(data)))
            name = "P5 verify rejects every forged signature"
            self.verdict.check_item(name, call.is_success == (data == receipt), description)

    def check_foreign_directory(self) -> None:
        """Starts one validator on the directory of another, which runs and then does not."""
        node, owner = self.cluster.nodes[:2]
        config = (node.directory / "config.toml").read_text()
        path = node.directory / "foreign.toml"
        path.write_text(config.replace('"data"', f'"{owner.data_directory}"'))
        node.stop()
        for expected_text in ("is locked", "belongs to validator"):
            call = self.cluster.run_command(["node", "--config", str(path)])
            is_refused = not call.is_success and expected_text in call.log
            name = "storage: a locked or foreign directory is refused"
            self.verdict.check_item(name, is_refused, describe_call(call))
            owner.stop()
        start_nodes([node, owner])
        self.wait_until_ready()

    def check_rolling_upgrade(self) -> None:
        name = "upgrade: each core certifies while a batch is stopped"
        remaining = set(range(self.profile.validator_count))
        while remaining:
            before = self.get_status()
            batch = max((remaining & set(item) for item in before["restart_batches"]), key=len)
            nodes = [self.cluster.nodes[index] for index in batch]
            for node in nodes:
                node.stop(signal.SIGTERM)
            self.check_each_core(name)
            status = self.get_status()
            if status["groups_end_time"] == before["groups_end_time"]:
                self.verdict.check_item(name, not status["cores_without_pair"], status)
            start_nodes(nodes)
            self.wait_until_ready()
            remaining -= batch

    def check_thresholds(self) -> None:
        profile, check_item = self.profile, self.verdict.check_item
        nodes = self.rng.sample(self.cluster.nodes, profile.validator_count)

        def keep_running(live_count: int) -> None:
            for node in nodes[live_count:]:
                node.stop()
            status = self.get_status()
            expected = {"live_count": live_count, "has_quorum": live_count >= profile.quorum}
            check_item("status: counts live validators", expected.items() <= status.items(), status)

        keep_running(profile.quorum)
        source = self.check_submit("limit: a quorum certifies", True)
        keep_running(profile.quorum - 1)
        self.check_submit("limit: one validator fewer does not certify", False)
        keep_running(profile.recovery_threshold)
        self.check_read("limit: R validators rebuild a package", source)
        # A restart empties the caches, so that only R - 1 shards are left.
        for node in nodes:
            node.stop()
        start_nodes(nodes[: profile.recovery_threshold - 1])
        read = self.clients.read_with_command(source, "bundle", self.rng)
        is_refused = not read.call.is_success and read.actual is None
        is_refused &= "no validator knows" not in read.call.log
        name = "limit: R - 1 give no output, and do not deny the package"
        check_item(name, is_refused, describe_call(read.call))
        start_nodes(nodes[profile.recovery_threshold - 1 :])
        self.wait_until_ready()

    def check_authority_outage(self, source: Submission) -> None:
        cluster, profile = self.cluster, self.profile
        cluster.kill_authority()
        wait_until(lambda: self.get_status()["has_schedule_ended"], "the schedule has ended")
        self.check_submit("authority: nothing is certified past its horizon", False)
        self.check_read("authority: reads continue past its horizon", source)
        cluster.start_authority()
        self.wait_until_ready()
        self.check_each_core("authority: each core certifies after it returns")

        # Signed records never change, so the edit applies after the horizon and a quarter more.
        cluster.builder_key = cluster.generate_key("other-builder.key")["ed25519"]
        cluster.write_desired_state(cluster.nodes)
        cluster.sleep_until((self.get_status()["schedule_end_epoch"] + 1) * profile.epoch_slots)
        name, content = "authority: a revoked builder is refused", Content(0, 100)
        call = self.clients.submit_file(content, [0], [], [], "revoked").call
        self.verdict.check_item(name, "not authorized" in call.log, describe_call(call))
