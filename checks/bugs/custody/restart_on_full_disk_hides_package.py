"""STORE-4, FINAL-1 to 3: after a restart on a full disk, validators deny their newest package.

Each validator has its own btrfs image, on which an overwrite needs free space. It requires root,
loop devices and mkfs.btrfs. With --strace, or without mkfs.btrfs, strace makes the restarted
validators' pwrite64 calls fail with ENOSPC instead. With --control the disks are not filled.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import time

from harness import (
    BINARY,
    IS_CONTROL,
    Cluster,
    Node,
    SetupError,
    enter_namespaces,
    run_test,
    stop_process,
    wait_until,
)

HAS_BTRFS = shutil.which("mkfs.btrfs") and "--strace" not in sys.argv


def mount_btrfs(cluster, node):
    image_path = node.directory / "image"
    with image_path.open("wb") as image:
        image.truncate(120 << 20)
    node.data_directory.mkdir()
    subprocess.run(["mkfs.btrfs", "-q", image_path], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", image_path, node.data_directory], check=True)
    cluster.exit_stack.callback(subprocess.run, ["umount", "--lazy", node.data_directory])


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
    if result.exit_code != 0:
        return None
    return [package["package_hash"] for package in result.parse_json()["packages"]]


def follow_core(cluster):
    result = cluster.run_client("follow", "--core", 0, "--cursor", "cursor", timeout_secs=6)
    return re.findall(r'"package_hash":"(0x\w+)"', result.output)


def test_restart():
    with Cluster() as cluster:
        nodes = cluster.nodes
        for node in nodes if HAS_BTRFS else []:
            mount_btrfs(cluster, node)
        cluster.start()
        first = cluster.submit_file("first").parse_json()

        # The builder of the second package is killed before its receipt, so its journal remains.
        cluster.sleep_until_slot((first["anchor_slot"] // 6 + 1) * 6 + 1)
        signers = cluster.submit_file("probe").parse_json()["signers"]
        known_hashes = set(list_hashes(cluster))
        paused_nodes = [node for node in nodes if node.index not in signers][:2]
        (cluster.directory / "block").write_bytes(os.urandom(200_000))
        for node in paused_nodes:
            node.process.send_signal(signal.SIGSTOP)
        command = [BINARY, "submit", "--network", "network.json", "--key", "builder.key"]
        command += ["--core", 0, "--file", "block", "--receipt", "block.receipt"]
        builder = cluster.spawn([*command, "--journal", "block.journal"], os.devnull)
        time.sleep(1.5)
        stop_process(builder)
        for node in paused_nodes:
            node.process.send_signal(signal.SIGCONT)
        find_new_hashes = lambda: set(list_hashes(cluster)) - known_hashes
        [package_hash] = wait_until(find_new_hashes, 10, "the package is listed")
        package = cluster.run_client("receipt", "--package", package_hash).parse_json()
        print(f"package {package_hash[:10]} has a receipt")
        cluster.sleep_until_slot(package["anchor_slot"] + 32)

        for node in nodes:
            if HAS_BTRFS and not IS_CONTROL:
                fill_disk(node)
            elif not IS_CONTROL:
                node.command_prefix = ["strace", "-D", "-f", "--seccomp-bpf", "-o", os.devnull]
                node.command_prefix += ["-e", "pwrite64", "-e", "inject=pwrite64:error=ENOSPC"]
        if not cluster.fetch_file("block", "--package", package_hash, "--from-shards")[0]:
            raise SetupError("the package is unreadable before the restart")
        for node in nodes:
            node.stop(signal.SIGTERM)
            if HAS_BTRFS and not IS_CONTROL:
                fill_disk(node)
            cluster.start_nodes([node], Node.is_listening)
        time.sleep(3)

        faults = []
        is_intact, fetch = cluster.fetch_file("block", "--package", package_hash)
        print("fetch:", "intact" if is_intact else fetch.get_last_line())
        faults += [] if is_intact else ["fetch fails"]
        print("fetch of an older package is intact:", cluster.fetch_file("first")[0])
        hashes = list_hashes(cluster)
        print("list:", hashes and [each[:10] for each in hashes])
        faults += ["list omits it"] if hashes is not None and package_hash not in hashes else []
        followed_hashes = follow_core(cluster)
        print("resumed submit:", cluster.submit_file("block", timeout_secs=12).log.split("\n")[:3])

        for node in nodes:
            for path in node.data_directory.glob("filler-*"):
                path.unlink()
            if node.command_prefix:
                node.command_prefix = []
                node.stop()
                node.start()
        wait_until(lambda: all(map(Node.is_ready, nodes)), 90, "the disks have space again")
        final_hash = package_hash
        if (cluster.directory / "block.journal").exists():
            final_hash = cluster.submit_file("block", timeout_secs=60).parse_json()["package_hash"]
        print(f"with space again, submit returns package {final_hash[:10]}")
        cluster.run_client("receipt", "--package", package_hash).parse_json()
        if final_hash != package_hash:
            faults.append("submit calls it expired and publishes a duplicate")
        followed_hashes += follow_core(cluster)
        print("follow, before and after:", [each[:10] for each in followed_hashes])
        faults += [] if package_hash in followed_hashes else ["follow skips it permanently"]
        time.sleep(15)
        hashes = list_hashes(cluster)
        print("list, 20 s after the disks have space:", [each[:10] for each in hashes])
        faults += [] if package_hash in hashes else ["list omits it permanently"]
        return bool(faults), "certified package: " + (
            "; ".join(faults) or "all answers are correct"
        )


if HAS_BTRFS:
    enter_namespaces("--mount")
run_test(test_restart)
