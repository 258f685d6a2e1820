"""A network keeps a time offset, and two of its six validators are replaced. Two others then start on
empty disks, never sync, and so stop all receipts. With --single, three are replaced and one disk is
emptied. With --control, the clocks were never wrong."""

import json
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import require, run_script, send_http_request, wait_until
from network_offset import replace_validators, start_with_offset

IS_SINGLE = "--single" in sys.argv


def run_scenario(cluster):
    start_with_offset(cluster)
    peers = replace_validators(cluster, range(3 if IS_SINGLE else 2))
    result = cluster.submit_file(cluster.create_file(1_000))
    require(result.status == 0, f"no receipt after the replacements: {result.last_error}")
    nodes = cluster.nodes[5 if IS_SINGLE else 4 :]
    for node in nodes:
        node.stop(signal.SIGTERM)
        shutil.rmtree(node.data_directory)
        node.write_config(f"bootstrap_peers = {json.dumps(peers)}")
        node.start()
    is_ready = wait_until(lambda: all(node.is_ready() for node in nodes), 45)
    result = cluster.submit_file(cluster.create_file(1_000), "--timeout-secs", 15)
    return not is_ready or result.status != 0, (
        f"/ready is {send_http_request(nodes[0].port, '/ready')}, "
        f"and submit exited with {result.status} {result.last_error}"
    )


run_script(run_scenario)
