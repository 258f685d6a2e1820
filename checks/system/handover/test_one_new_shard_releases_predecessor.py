"""A validator restarts without its volume shortly before its replacement, and assures one small new
package. It must not be listed in `replaced_may_stop` while its successor lacks the shards that
are on that volume. In the control it restarts with the volume.
"""

from support import IS_CONTROL, require, wait_until
from support.load import certify_file

# Repair is then slower than the end of the tenure, as on a full disk at the default rate.
SETTINGS = "repair_mbit = 1"


def test_one_new_shard_releases_predecessor(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=3)
    for _ in range(8):
        certify_file(cluster, 4_000_000, timeout_secs=90)
    predecessor, successor = cluster.nodes[5], cluster.create_node()
    cluster.nodes[5] = successor
    for node in (predecessor, successor):
        node.write_config(SETTINGS)
    successor.start()
    cluster.write_desired_state()
    cluster.sleep_slots(16)

    predecessor.stop()
    if not IS_CONTROL:
        predecessor.data_directory.rename(predecessor.directory / "volume")
    cluster.start_nodes([predecessor])
    certify_file(cluster, 1_000, timeout_secs=90)
    may_stop = wait_until(lambda: cluster.get_status()["replaced_may_stop"], 40, 2)
    missing_count = successor.get_metric("missing_shards")
    require(may_stop or cluster.get_status()["replaced_still_needed"], "no validator is replaced")
    assert not (may_stop and missing_count), (
        f"replaced_may_stop has {len(may_stop)} entries, and the successor lacks {missing_count} shards"
    )
