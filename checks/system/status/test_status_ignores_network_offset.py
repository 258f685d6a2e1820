"""A network keeps a time offset, and four of its six validators are replaced. `status` and `network
peers` then describe the earlier validators. In the control, the clocks were never wrong.
"""

from support import require
from support.network_offset import replace_validators, start_with_offset


def test_status_ignores_network_offset(cluster):
    start_with_offset(cluster)
    options = [f"--bootstrap-peer={peer}" for peer in replace_validators(cluster, range(4))]
    status = cluster.get_status(*options)
    peers = cluster.run_client("network", "peers", *options).fields["peers"]
    result = cluster.submit_file(cluster.create_file(1_000), *options)
    require(result.status == 0, f"the network certifies nothing: {result.last_error}")
    cluster.wait_until_ready(cluster.nodes)
    assert status["has_quorum"] and len(peers) >= status["quorum"], (
        f"with six ready validators, has_quorum={status['has_quorum']}, unreachable_validators={status['unreachable_validators']}, and network peers printed {len(peers)} lines"
    )
