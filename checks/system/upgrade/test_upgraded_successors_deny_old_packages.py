"""Replaces two of six validators under 7ca1b54f, and upgrades those two first. With all validators
up, an earlier package gets no receipt and is listed as uncertified. The control upgrades two
others.
"""

import signal

from support import BINARY, IS_CONTROL, get_release_binary, require, wait_until
from support.releases import upgrade_node


def test_upgraded_successors_deny_old_packages(cluster):
    cluster.binary = get_release_binary("7ca1b54f")
    cluster.start(epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    package_hash = cluster.submit_file(cluster.create_file(10_000)).fields["package_hash"]
    predecessors = [cluster.replace_validator(index) for index in (0, 1)]
    is_released = wait_until(lambda: len(cluster.get_status()["replaced_may_stop"]) == 2, 180, 1)
    require(is_released, "the predecessors may not stop after 180 s")
    for predecessor in predecessors:
        predecessor.stop(signal.SIGTERM)
    # The changelog upgrades the clients first.
    cluster.binary = BINARY
    for node in cluster.nodes[2:4] if IS_CONTROL else cluster.nodes[:2]:
        upgrade_node(node)
        cluster.sleep_slots(20)
    [package] = cluster.run_client("list", "--core", 0).fields["packages"]
    receipt = cluster.run_client("receipt", "--package", package_hash, "--output", "new.receipt")
    is_followed = package_hash in cluster.run_client("follow", "--core", 0, timeout_secs=15).stdout
    assert package["is_certified"] and receipt.status == 0 and is_followed, (
        f"is_certified={package['is_certified']}, {is_followed=}, receipt exited with {receipt.status} {receipt.last_error}"
    )
