"""`coreguard follow` on every core, stopped and continued from its cursor file."""

import json
import random
import signal
import subprocess
import time
from collections.abc import Callable

from .cluster import COMMAND_TIMEOUT_SECS, Cluster


class Follower:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.history = cluster, cluster.history
        self.output_path = cluster.directory / "follow.jsonl"

    def follow_briefly(self, rng: random.Random) -> None:
        self.follow_until(lambda: False, rng.uniform(0.05, 4))

    def follow_to_end(self, timeout_secs: float) -> None:
        calls = [item.call for item in self.history.submissions]
        expected = {call.result["package_hash"] for call in calls if call.is_success}
        self.follow_until(lambda: expected <= set(self.read_hashes()), timeout_secs)
        self.history.followed_hashes = self.read_hashes()

    def read_hashes(self) -> list[str]:
        *lines, _partial_line = self.output_path.read_text().split("\n")
        return [json.loads(line)["package_hash"] for line in lines]

    def follow_until(self, is_finished: Callable[[], bool], timeout_secs: float) -> None:
        cluster, deadline = self.cluster, time.monotonic() + timeout_secs
        cores = ",".join(map(str, range(cluster.profile.core_count)))
        command = [str(cluster.binary), "follow", "--network", "network.json", "--json"]
        command += ["--core", cores, "--cursor", "follow.cursor"]
        log_path = cluster.directory / "follow.log"
        with self.output_path.open("ab") as output, log_path.open("ab") as log:
            process = subprocess.Popen(command, cwd=cluster.directory, stdout=output, stderr=log)
        try:
            while time.monotonic() < deadline and not is_finished():
                time.sleep(0.05)
            process.terminate()
            # The signal can arrive before the process has installed its handler.
            if (status := process.wait(COMMAND_TIMEOUT_SECS)) not in (0, -signal.SIGTERM):
                self.history.crashes.append(f"follow exited with {status}")
        finally:
            process.kill()
