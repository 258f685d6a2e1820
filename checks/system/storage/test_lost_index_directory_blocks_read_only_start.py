"""The `index` directory is lost, and the disk becomes read-only. The validator must start and serve
its intact sections. In the control the directory stays.
"""

import shutil
import subprocess

from support import IS_CONTROL, require, send_http_request, wait_until
from support.shard_probe import list_unserved


def test_lost_index_directory_blocks_read_only_start(cluster):
    cluster.start()
    path = cluster.create_file(10_000)
    require(cluster.submit_file(path).status == 0, "the submission failed")
    report = cluster.read_report(path)
    node = cluster.nodes[0]
    require(wait_until(lambda: not list_unserved(cluster, node, [report]), 10), "no stored shard")
    node.stop()
    if not IS_CONTROL:
        shutil.rmtree(node.data_directory / "index")
    directory = node.data_directory
    subprocess.run(["mount", "-o", "bind,ro", directory, directory], check=True)
    node.start()
    is_up = wait_until(lambda: send_http_request(node.port, "/health")[0] == 200, 15)
    if not is_up:
        last_line = node.read_log().splitlines()[-1]
        raise AssertionError(f"the validator exits with {node.process.poll()}: {last_line}")
    unserved = list_unserved(cluster, node, [report])
    assert not unserved, f"the validator runs, and {len(unserved)} of 1 shards are not served"
