"""`follow --cursor F >> FILE` cannot resume where /proc is not mounted. With --control it is
mounted. It needs root, for a private mount namespace."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import BINARY, IS_CONTROL, require, run_script, wait_until


def follow_new_package(cluster):
    """Returns whether `follow` appends the line of a new package to its output file."""
    package_hash = cluster.submit_file(cluster.create_file(99)).fields["package_hash"]
    mount = "true" if IS_CONTROL else "mount -t tmpfs none /proc"
    follow = f"{BINARY} follow --network network.json --core 0 --cursor cursor --json"
    output_path = cluster.directory / "output"
    output_path.touch()
    process = cluster.spawn_process(
        ["unshare", "--mount", "sh", "-c", f"{mount} && exec {follow} >> output"],
        cluster.directory / "follow.log",
    )
    wait_until(lambda: process.poll() is not None or package_hash in output_path.read_text(), 30)
    process.terminate()
    process.wait(30)
    lines = output_path.read_text().splitlines()
    return package_hash in [json.loads(line)["package_hash"] for line in lines]


def run_scenario(cluster):
    cluster.start()
    require(follow_new_package(cluster), "the first run printed nothing")
    has_resumed = follow_new_package(cluster)
    log = (cluster.directory / "follow.log").read_text().strip()[-200:]
    return not has_resumed, f"the second run printed its package: {has_resumed}; its log: {log!r}"


run_script(run_scenario)
