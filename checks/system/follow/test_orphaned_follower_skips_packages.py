"""A consumer of `follow --cursor` dies, and its `follow` process keeps the cursor file.

The consumer buffers its input, and saves the cursor of each applied line, as docs/cli.md says.
In the control, the `follow` process is killed together with its consumer.
"""

import json
import subprocess
import time

import pytest

from support import BINARY, IS_CONTROL, require, wait_until

PACKAGE_COUNT, APPLIED_COUNT = 5, 2


def start_follower(cluster, options):
    command = [BINARY, "follow", "--network", "network.json", "--core", 0, "--json", *options]
    streams = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    return cluster.open_process([*command, "--cursor", "cursor"], text=True, **streams)


def publish_package(cluster):
    return cluster.submit_file(cluster.create_file(1000)).fields["package_hash"]


def crash_consumer(cluster, options):
    """Returns the hashes of the packages that were not applied, and the saved cursor."""
    cluster.start()
    hashes = {publish_package(cluster) for _ in range(PACKAGE_COUNT)}
    follower = start_follower(cluster, options)
    applied = [json.loads(follower.stdout.readline()) for _ in hashes][:APPLIED_COUNT]
    # The death of a consumer closes its end of the pipe.
    follower.stdout.close()
    if IS_CONTROL:
        follower.kill()
    time.sleep(5)
    return hashes - {line["package_hash"] for line in applied}, applied[-1]["cursor"]


def is_running(follower):
    return not wait_until(lambda: follower.poll() is not None, 2)


@pytest.mark.parametrize("options", [[], ["--final"]], ids=["certified", "final"])
def test_orphaned_follower_keeps_cursor_locked(cluster, options):
    crash_consumer(cluster, options)
    time.sleep(15)
    follower = start_follower(cluster, options)
    assert is_running(follower), follower.stderr.read()


def test_orphaned_follower_skips_packages(cluster):
    expected, cursor = crash_consumer(cluster, [])
    (cluster.directory / "cursor").write_text(f"{cursor}\n")
    follower = start_follower(cluster, [])
    time.sleep(15)
    last_hash = publish_package(cluster)
    for _ in range(10):
        if not is_running(follower):
            follower = start_follower(cluster, [])
    require(is_running(follower), "follow does not start")
    actual = set()
    while last_hash not in actual:
        actual.add(json.loads(follower.stdout.readline())["package_hash"])
    assert expected <= actual, f"{len(expected - actual)} of {len(expected)} packages are skipped"
