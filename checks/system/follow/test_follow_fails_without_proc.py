"""`follow --cursor F >> FILE` cannot resume where /proc is not mounted. In the control it is
mounted.
"""

import json

from support import BINARY, IS_CONTROL, require, wait_until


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


def test_follow_fails_without_proc(cluster):
    cluster.start()
    require(follow_new_package(cluster), "the first run printed nothing")
    has_resumed = follow_new_package(cluster)
    log = (cluster.directory / "follow.log").read_text().strip()[-200:]
    assert has_resumed, f"the second run printed its package: {has_resumed}; its log: {log!r}"
