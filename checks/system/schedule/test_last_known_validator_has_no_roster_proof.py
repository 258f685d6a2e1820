"""A new client or validator cannot learn the schedule from the last validator of `network.json`.

Five of six validators are replaced as the operator guide says. Validator 0 stays current and
whole, but has no roster proofs: it has refilled an empty disk, or four replacements ran under
0.4.0.
With CONTROL=1, it keeps its disk and runs the new release throughout.
"""

import signal

import pytest

from support import BINARY, IS_CONTROL, backups, get_release_binary, require_within, wait_until


def replace_validators(cluster, indices):
    """Follows "Replace a validator", with one `status` result for all predecessors."""
    predecessors = [cluster.replace_validator(index) for index in indices]

    def may_stop_all():
        result = cluster.run_client("status", "--samples", 0)
        peers = result.fields["replaced_may_stop"] if result.status == 0 else []
        return all(any(peer.endswith(f":{node.port}") for peer in peers) for node in predecessors)

    require_within(may_stop_all, 150, "the predecessors may stop", 1)
    for node in predecessors:
        node.stop(signal.SIGTERM)


@pytest.mark.parametrize("trigger", ["empty_disk", "upgrade"])
def test_last_known_validator_has_no_roster_proof(cluster, trigger):
    trigger = None if IS_CONTROL else trigger
    if trigger == "upgrade":
        cluster.binary = get_release_binary("e94e9b63")
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    cluster.publish_file("first").require_success()
    replace_validators(cluster, [4, 5])
    replace_validators(cluster, [2, 3])
    cluster.binary, last_node = BINARY, cluster.nodes[0]
    if trigger == "empty_disk":
        backups.restore_backup(last_node, None)
        require_within(last_node.is_whole, 60, "validator 0 is refilled")
    if trigger == "upgrade":
        for node in cluster.nodes:
            node.stop(signal.SIGTERM)
            cluster.start_nodes([node])
    # Only the client of 0.4.0 can report the end of this replacement.
    predecessor = cluster.replace_validator(1)
    cluster.binary = get_release_binary("e94e9b63")

    def may_stop():
        result = cluster.run_client("status", "--samples", 0)
        peers = result.fields["replaced_may_stop"] if result.status == 0 else []
        return any(peer.endswith(f":{predecessor.port}") for peer in peers)

    require_within(may_stop, 150, "validator 1 may stop", 1)
    predecessor.stop(signal.SIGTERM)
    cluster.binary = BINARY

    is_fetched, result = cluster.fetch_file("first", timeout_secs=25)
    refilled_node = cluster.nodes[5]
    backups.restore_backup(refilled_node, None)
    is_ready = wait_until(refilled_node.is_ready, 25)
    warnings = [line for line in refilled_node.read_log().splitlines() if " INFO " not in line]
    assert is_fetched and is_ready, (
        f"fetch has {is_fetched=}, with {result.status=} and {result.last_error!r}; "
        f"a validator on an empty disk has {is_ready=}, and warns {warnings[-1:]}"
    )
