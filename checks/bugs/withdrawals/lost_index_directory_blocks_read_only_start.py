"""The `index` directory is lost, and the disk becomes read-only. The validator must start and serve
its intact sections. With --control the directory stays."""

import ctypes
import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from coreguard import Network, verify_receipt
from durability.shard_probe import list_unserved
from harness import IS_CONTROL, require, run_script, send_http_request, wait_until

CLONE_NEWNS = 0x0002_0000


def run_scenario(cluster):
    require(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    cluster.start()
    path = cluster.create_file(10_000)
    require(cluster.submit_file(path).status == 0, "the submission failed")
    network = Network.load(cluster.network_path)
    report = verify_receipt(network, Path(f"{path}.receipt").read_bytes()).report
    node = cluster.nodes[0]
    require(wait_until(lambda: not list_unserved(cluster, node, [report]), 10), "no stored shard")
    node.stop()
    if not IS_CONTROL:
        shutil.rmtree(node.data_directory / "index")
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
