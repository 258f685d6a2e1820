"""A network keeps a time offset, and two of its six validators are replaced. Two others then start
on empty disks, never sync, and so stop all receipts. With `is_single`, three are replaced and
one disk is emptied. In the control, the clocks were never wrong.
"""

import json
import shutil
import signal

import pytest

from support import require, send_http_request, wait_until
from support.network_offset import replace_validators, start_with_offset


@pytest.mark.parametrize("is_single", [False, True])
def test_offset_blocks_restored_validators(cluster, is_single):
    start_with_offset(cluster)
    peers = replace_validators(cluster, range(3 if is_single else 2))
    result = cluster.submit_file(cluster.create_file(1_000))
    require(result.status == 0, f"no receipt after the replacements: {result.last_error}")
    nodes = cluster.nodes[5 if is_single else 4 :]
    for node in nodes:
        node.stop(signal.SIGTERM)
        shutil.rmtree(node.data_directory)
        node.write_config(f"bootstrap_peers = {json.dumps(peers)}")
        node.start()
    is_ready = wait_until(lambda: all(node.is_ready() for node in nodes), 45)
    result = cluster.submit_file(cluster.create_file(1_000), "--timeout-secs", 15)
    assert is_ready and result.status == 0, (
        f"/ready is {send_http_request(nodes[0].port, '/ready')}, and submit exited with {result.status} {result.last_error}"
    )
