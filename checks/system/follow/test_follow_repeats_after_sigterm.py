"""`follow --cursor F | consumer` repeats packages after SIGTERM if the consumer is slow."""

import json
import signal
import subprocess
import time

from support import BINARY, IS_CONTROL, require

PACKAGE_COUNT = 20
SECS_PER_PACKAGE = 0 if IS_CONTROL else 0.3


def run_pipeline(cluster):
    """Applies every line up to the end of the pipe. `follow` gets SIGTERM after 3 s."""
    arguments = ["--network", "network.json", "--core", "0", "--cursor", "cursor", "--json"]
    process = subprocess.Popen(
        ["timeout", "--preserve-status", "--foreground", "3", BINARY, "follow", *arguments],
        cwd=cluster.directory,
        stdout=subprocess.PIPE,
        bufsize=0,
    )
    cluster.processes.append(process)
    hashes = []
    # The stream is unbuffered, so each call takes exactly one line from the pipe.
    while line := process.stdout.readline():
        hashes.append(json.loads(line)["package_hash"])
        time.sleep(SECS_PER_PACKAGE)
    require(process.wait() in (0, -signal.SIGTERM), f"follow exited with {process.returncode}")
    return hashes


def test_follow_repeats_after_sigterm(cluster):
    cluster.start(slot_ms=500)
    for _ in range(PACKAGE_COUNT):
        require(cluster.submit_file(cluster.create_file(100)).status == 0, "submit failed")
    first, second = run_pipeline(cluster), run_pipeline(cluster)
    require(len({*first, *second}) == PACKAGE_COUNT, "the two runs missed packages")
    repeat_count = len(set(first) & set(second))
    assert not repeat_count, f"the second run repeated {repeat_count} of {len(first)} packages"
