"""With correct clocks, four of six validators restart without `ledger/` just before a
package expires. They must still delete it on time. In the control, three do.
"""

from support import IS_CONTROL
from support.disks import remove_ledger
from support.shard_probe import list_unserved


def test_lost_running_times_delay_deletion(cluster):
    cluster.start(slot_ms=300, retention_slots=120)
    path, nodes = cluster.create_file(100_000), cluster.nodes[: 3 if IS_CONTROL else 4]
    end_slot = cluster.submit_file(path).fields["retention_end_slot"]
    reports = [cluster.read_report(path)]
    cluster.sleep_until(end_slot - 10)
    for node in nodes:
        node.stop()
        remove_ledger(node)
    cluster.start_nodes(nodes)
    cluster.sleep_until(end_slot + 70)
    numbers = [node.number for node in cluster.nodes if not list_unserved(cluster, node, reports)]
    assert not numbers, f"validators with their shard 70 slots after its expiry: {numbers}"
