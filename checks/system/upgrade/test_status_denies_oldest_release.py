"""Step 1 of the rolling upgrade runs the new `status` on a healthy network of 5c6e8ca. It must not
say that no validator answers, or that there is no quorum. In the control the network runs
7ca1b54f.
"""

from support import BINARY, IS_CONTROL, get_release_binary, require
from support.releases import upgrade_node


def test_status_denies_oldest_release(cluster):
    cluster.binary = get_release_binary("7ca1b54f" if IS_CONTROL else "5c6e8ca")
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=4)
    cluster.sleep_until(55)
    command = [BINARY, "status", "--network", "network.json", "--json"]
    first_error = cluster.run_process(command).last_error
    upgrade_node(cluster.nodes[0])
    cluster.wait_until_ready(cluster.nodes)
    fields = cluster.run_process(command).fields
    require(cluster.submit_file(cluster.create_file(100)).status == 0, "the submission failed")
    assert "no validator answered" not in first_error and fields["has_quorum"] is not False, (
        f"the error before the upgrade is {first_error[:40]!r}; after one upgrade, has_quorum is {fields['has_quorum']}, and assuring_count is {fields['assuring_count']}"
    )
