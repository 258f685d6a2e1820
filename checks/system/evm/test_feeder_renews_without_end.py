"""While the network's time is ahead of the L1's, `evm feed` pays for a transaction in each poll."""

import time

from support import IS_CONTROL
from support.evm_node import deploy_verifier, get_transaction_count, start_anvil, start_feeder

# The validators' clocks were wrong once, and the network's time never goes back. The offset exceeds
# a seventh of the default trusting period.
NETWORK_OFFSET_SECS = 0 if IS_CONTROL else 2 * 86_400
FEED_SECS = 15


def test_feeder_renews_without_end(cluster):
    cluster.start()
    start_anvil(cluster, "--timestamp", int(time.time()) - NETWORK_OFFSET_SECS)
    contract = deploy_verifier(cluster)
    first_count = get_transaction_count()
    start_feeder(cluster, contract)
    time.sleep(FEED_SECS)
    count = get_transaction_count() - first_count
    assert count <= 2, (
        f"with unchanged voters, the feeder sent {count} transactions in {FEED_SECS} s"
    )
