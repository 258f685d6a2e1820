"""Three validators hold one record, and three another. The operator follows "Different records" in
the operator guide, after which the authority must sign further records. In the control the
operator also deletes `state/proposal`.
"""

from support import BINARY, IS_CONTROL, REPOSITORY, require, wait_until
from support.split_records import (
    restore_disks,
    run_authority_once,
    save_disks,
    sign_records,
    stop_authority,
    stop_nodes,
)

GUIDE_PATH = REPOSITORY / "docs/operator-guide.md"


def test_manual_repair_keeps_proposal(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=4)
    nodes = cluster.nodes
    peers = cluster.run_process([BINARY, "network", "peers", "--network", "network.json"]).stdout
    [bootstrap_peer] = [peer for peer in peers.split() if peer.endswith(nodes[3].address)]
    stop_authority(cluster)
    stop_nodes(nodes)
    save_disks(nodes, "common")
    cluster.start_nodes(nodes)
    for horizon_epochs in [400, 4_000]:
        sign_records(cluster, horizon_epochs, "lost.records")
    stop_nodes(nodes)
    save_disks(nodes[:3], "newest")
    restore_disks(nodes, "common")
    for node in nodes:
        node.start()
    cluster.sleep_slots(10)
    sign_records(cluster, 40, "kept.records")
    stop_nodes(nodes[:3])
    restore_disks(nodes[:3], "newest")

    procedure = GUIDE_PATH.read_text().split("### Different records")[1].split("\n#")[0]
    for node in nodes[:3]:
        (node.data_directory / "logs/schedule").unlink()
        if IS_CONTROL or "`state/proposal`" in procedure:
            (node.data_directory / "state/proposal").unlink()
        node.write_config(f'bootstrap_peers = ["{bootstrap_peer}"]')
    cluster.start_nodes(nodes[:3])

    def has_kept_records(node):
        return 50 < (node.get_metric("schedule_remaining_seconds") or 0) < 300

    require(wait_until(lambda: all(map(has_kept_records, nodes)), 20), "the records still differ")
    for _ in range(3):
        result = run_authority_once(cluster, 100, "kept.records")
        if result.status == 0:
            print("the authority signs further records")
            return
        cluster.sleep_slots(10)
    raise AssertionError(
        f"all six validators have the authority's records, but: {result.last_error}"
    )
