"""A network keeps a time offset, and four of its six validators are replaced. `status` and
`network peers` then describe the earlier validators. With --control, the clocks were never wrong."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import require, run_script
from network_offset import replace_validators, start_with_offset


def run_scenario(cluster):
    start_with_offset(cluster)
    options = [f"--bootstrap-peer={peer}" for peer in replace_validators(cluster, range(4))]
    status = cluster.get_status(*options)
    peers = cluster.run_client("network", "peers", *options).fields["peers"]
    result = cluster.submit_file(cluster.create_file(1_000), *options)
    require(result.status == 0, f"the network certifies nothing: {result.last_error}")
    cluster.wait_until_ready(cluster.nodes)
    return not status["has_quorum"] or len(peers) < status["quorum"], (
        f"with six ready validators, has_quorum={status['has_quorum']}, unreachable_validators="
        f"{status['unreachable_validators']}, and network peers printed {len(peers)} lines"
    )


run_script(run_scenario)
