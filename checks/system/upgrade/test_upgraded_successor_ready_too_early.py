"""Replaces a validator under 5c6e8ca, stops its predecessor once it may stop, and follows the
rolling upgrade. The successor is ready while it still refuses to confirm its shards, so with the
next batch down, `list` calls a certified package uncertified. In the control nobody is replaced.
"""

import signal

from support import BINARY, IS_CONTROL, get_release_binary, require, wait_until
from support.releases import wait_for_next_batch


def test_upgraded_successor_ready_too_early(cluster):
    cluster.binary = get_release_binary("5c6e8ca")
    cluster.start(epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    require(cluster.submit_file(cluster.create_file(10_000)).status == 0, "no receipt")
    if not IS_CONTROL:
        predecessor = cluster.replace_validator(0)
        is_released = wait_until(lambda: cluster.get_status()["replaced_may_stop"], 120, 1)
        require(is_released, "the predecessor may not stop after 120 s")
        predecessor.stop(signal.SIGTERM)
    cluster.sleep_until(65)
    results = []
    for node in cluster.nodes:
        wait_for_next_batch(cluster)
        node.stop(signal.SIGTERM)
        [package] = cluster.run_client("list", "--core", 0).fields["packages"]
        results.append(package["is_certified"])
        node.start(BINARY)
        cluster.wait_until_ready([node])
    assert all(results), f"is_certified while each batch was down: {results}"
