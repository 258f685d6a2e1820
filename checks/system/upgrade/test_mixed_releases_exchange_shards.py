"""One core's guarantors run release 0.3.0, and the other's are upgraded. A quorum needs two assurers
of the other release, which takes no calls or sends none.
"""

import pytest

from support import get_release_binary
from support.cluster import Cluster
from support.releases import upgrade_node


@pytest.mark.ci
def test_mixed_releases_exchange_shards(cluster: Cluster) -> None:
    cluster.binary = get_release_binary("7ca1b54f")
    # One rotation spans the run.
    cluster.start(validator_count=6, rotation_slots=300, epoch_slots=300)
    for node in cluster.get_guarantors(0, 0):
        upgrade_node(node)
        cluster.wait_until_ready([node])
    cluster.sleep_slots(4)
    for core in [0, 1]:
        for byte_count in [1_000, 100_000]:
            path = cluster.create_file(byte_count)
            result = cluster.submit_file(path, "--timeout-secs", "8", core=core)
            assert result.status == 0, (core, byte_count, result.last_error)
