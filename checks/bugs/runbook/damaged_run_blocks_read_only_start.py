"""One byte of the older of two index runs is damaged, and the disk becomes read-only. The validator
must start and serve its intact sections. With --control the run stays intact."""

import asyncio
import ctypes
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from coreguard import Network, verify_receipt
from durability.shard_probe import list_unserved
from harness import IS_CONTROL, require, run_script, send_http_request, wait_until
from procedures.small_packages import submit_packages

CLONE_NEWNS = 0x0002_0000
FOOTER_OFFSET = -30


def list_runs(node):
    return sorted((node.data_directory / "index").glob("*[0-9a-f]"))


def run_scenario(cluster):
    require(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    cluster.start(slot_ms=100, rotation_slots=50)
    path = cluster.create_file(10_000)
    require(cluster.submit_file(path).status == 0, "the submission failed")
    network = Network.load(cluster.network_path)
    report = verify_receipt(network, Path(f"{path}.receipt").read_bytes()).report
    while not (node := next((each for each in cluster.nodes if len(list_runs(each)) > 1), None)):
        asyncio.run(submit_packages(cluster, 200))

    node.stop()
    if not IS_CONTROL:
        with open(list_runs(node)[0], "r+b") as run:
            run.seek(FOOTER_OFFSET, os.SEEK_END)
            old_byte = run.read(1)[0]
            run.seek(FOOTER_OFFSET, os.SEEK_END)
            run.write(bytes([old_byte ^ 1]))
    directory = node.data_directory
    subprocess.run(["mount", "-o", "bind,ro", directory, directory], check=True)
    try:
        node.start()
        is_up = wait_until(lambda: send_http_request(node.port, "/health")[0] == 200, 15)
        if not is_up:
            last_line = (node.directory / "node.log").read_text().splitlines()[-1]
            return True, f"the validator exits with {node.process.poll()}: {last_line}"
        unserved = list_unserved(cluster, node, [report])
        return unserved, f"the validator runs, and {len(unserved)} of 1 shards are not served"
    finally:
        subprocess.run(["umount", "--lazy", directory])


run_script(run_scenario)
