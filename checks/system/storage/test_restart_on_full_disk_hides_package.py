"""After a restart on a full disk, validators deny their newest package.

Each validator has its own btrfs image, on which an overwrite needs free space. Without `has_btrfs`,
strace makes the restarted validators' pwrite64 calls fail with ENOSPC instead. In the control the
disks are not filled.
"""

import os
import re
import shutil
import signal
import subprocess
import time

import pytest

from support import BINARY, IS_CONTROL, SetupError, require_within
from support.cluster import Node, stop_process


def mount_btrfs(node):
    image_path = node.directory / "image"
    with image_path.open("wb") as image:
        image.truncate(120 << 20)
    node.data_directory.mkdir()
    subprocess.run(["mkfs.btrfs", "-q", image_path], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", image_path, node.data_directory], check=True)


def fill_disk(node):
    for index in range(6):
        try:
            with open(node.data_directory / f"filler-{index}", "ab", buffering=0) as file:
                for _ in range(40_000):
                    file.write(os.urandom(4096 if index else 1 << 20))
        except OSError:
            subprocess.run(["sync", "-f", node.data_directory], check=True)


def list_hashes(cluster):
    """Returns None if `list` fails, which is a correct answer while disks are full."""
    result = cluster.run_client("list", "--core", 0, timeout_secs=30)
    if result.status != 0:
        return None
    return [package["package_hash"] for package in result.fields["packages"]]


def follow_core(cluster):
    result = cluster.run_client("follow", "--core", 0, "--cursor", "cursor", timeout_secs=6)
    return re.findall(r'"package_hash":"(0x\w+)"', result.stdout)


@pytest.mark.parametrize("has_btrfs", [False, True])
def test_restart_on_full_disk_hides_package(cluster, has_btrfs):
    if has_btrfs and not shutil.which("mkfs.btrfs"):
        pytest.skip("needs mkfs.btrfs")
    cluster.create_network(slot_ms=500, rotation_slots=6)
    nodes = cluster.nodes
    for node in nodes if has_btrfs else []:
        mount_btrfs(node)
    cluster.start_network()
    first = cluster.publish_file("first").fields

    # The builder of the second package is killed before its receipt, so its journal remains.
    cluster.sleep_until((first["anchor_slot"] // 6 + 1) * 6 + 1)
    signers = cluster.publish_file("probe").fields["signers"]
    known_hashes = set(list_hashes(cluster))
    paused_nodes = [node for node in nodes if node.number not in signers][:2]
    (cluster.directory / "block").write_bytes(os.urandom(200_000))
    for node in paused_nodes:
        node.process.send_signal(signal.SIGSTOP)
    command = [BINARY, "submit", "--network", "network.json", "--key", "builder-0.key"]
    command += ["--core", 0, "--file", "block", "--receipt", "block.receipt"]
    builder = cluster.spawn_process([*command, "--journal", "block.journal"], os.devnull)
    time.sleep(1.5)
    stop_process(builder)
    for node in paused_nodes:
        node.process.send_signal(signal.SIGCONT)

    def find_new_hashes():
        return set(list_hashes(cluster)) - known_hashes

    [package_hash] = require_within(find_new_hashes, 10, "the package is listed")
    package = cluster.run_client("receipt", "--package", package_hash).fields
    print(f"package {package_hash[:10]} has a receipt")
    cluster.sleep_until(package["anchor_slot"] + 32)

    for node in nodes:
        if has_btrfs and not IS_CONTROL:
            fill_disk(node)
        elif not IS_CONTROL:
            node.command_prefix = ["strace", "-D", "-f", "--seccomp-bpf", "-o", os.devnull]
            node.command_prefix += ["-e", "pwrite64", "-e", "inject=pwrite64:error=ENOSPC"]
    if not cluster.fetch_file("block", "--package", package_hash, "--from-shards")[0]:
        raise SetupError("the package is unreadable before the restart")
    for node in nodes:
        node.stop(signal.SIGTERM)
        if has_btrfs and not IS_CONTROL:
            fill_disk(node)
        cluster.start_nodes([node], Node.is_listening)
    time.sleep(3)

    faults = []
    is_intact, fetch = cluster.fetch_file("block", "--package", package_hash)
    print("fetch:", "intact" if is_intact else fetch.last_error)
    faults += [] if is_intact else ["fetch fails"]
    print("fetch of an older package is intact:", cluster.fetch_file("first")[0])
    hashes = list_hashes(cluster)
    print("list:", hashes and [each[:10] for each in hashes])
    faults += ["list omits it"] if hashes is not None and package_hash not in hashes else []
    followed_hashes = follow_core(cluster)
    print("resumed submit:", cluster.publish_file("block", timeout_secs=12).stderr.split("\n")[:3])

    for node in nodes:
        for path in node.data_directory.glob("filler-*"):
            path.unlink()
        if node.command_prefix:
            node.command_prefix = []
            node.stop()
            node.start()
    require_within(lambda: all(map(Node.is_ready, nodes)), 90, "the disks have space again")
    final_hash = package_hash
    if (cluster.directory / "block.journal").exists():
        final_hash = cluster.publish_file("block", timeout_secs=60).fields["package_hash"]
    print(f"with space again, submit returns package {final_hash[:10]}")
    cluster.run_client("receipt", "--package", package_hash).require_success()
    if final_hash != package_hash:
        faults.append("submit calls it expired and publishes a duplicate")
    followed_hashes += follow_core(cluster)
    print("follow, before and after:", [each[:10] for each in followed_hashes])
    faults += [] if package_hash in followed_hashes else ["follow skips it permanently"]
    time.sleep(15)
    hashes = list_hashes(cluster)
    print("list, 20 s after the disks have space:", [each[:10] for each in hashes])
    faults += [] if package_hash in hashes else ["list omits it permanently"]
    assert not faults, "certified package: " + ("; ".join(faults) or "all answers are correct")
