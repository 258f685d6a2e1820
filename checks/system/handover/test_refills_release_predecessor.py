"""As `test_one_new_shard_releases_predecessor`, while two other validators refill their disks.

In the control, those two keep their disks.
"""

import shutil

from support import IS_CONTROL, require, wait_until
from support.load import certify_file

# Repair is then slower than the end of the tenure, as on a full disk at the default rate.
SETTINGS = "repair_mbit = 1"


def test_refills_release_predecessor(cluster):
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
    predecessor.data_directory.rename(predecessor.directory / "volume")
    cluster.start_nodes([predecessor])
    certify_file(cluster, 1_000, timeout_secs=90)
    for node in cluster.nodes[:2]:
        node.stop()
        node.write_config(SETTINGS)
        if not IS_CONTROL:
            shutil.rmtree(node.data_directory)
        node.start()
    may_stop = wait_until(lambda: cluster.get_status()["replaced_may_stop"], 40, 2)
    missing_count = successor.get_metric("missing_shards")
    require(may_stop or cluster.get_status()["replaced_still_needed"], "no validator is replaced")
    assert not (may_stop and missing_count), (
        f"replaced_may_stop has {len(may_stop)} entries, and the successor lacks {missing_count} shards"
    )
