"""With correct clocks, four of six validators restart without `state/running-time` just before a
package expires. They must still delete it on time. With --control, three do."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
sys.path.insert(0, str(Path(__file__).parents[1] / "durability"))
from coreguard import Network, verify_receipt
from harness import IS_CONTROL, run_script
from shard_probe import list_unserved


def run_scenario(cluster):
    cluster.start(slot_ms=300, retention_slots=120)
    path, nodes = cluster.create_file(100_000), cluster.nodes[: 3 if IS_CONTROL else 4]
    end_slot = cluster.submit_file(path).fields["retention_end_slot"]
    contents = Path(f"{path}.receipt").read_bytes()
    reports = [verify_receipt(Network.load(cluster.network_path), contents).report]
    cluster.sleep_until(end_slot - 10)
    for node in nodes:
        node.stop()
        (node.data_directory / "state/running-time").unlink()
    cluster.start_nodes(nodes)
    cluster.sleep_until(end_slot + 70)
    numbers = [node.number for node in cluster.nodes if not list_unserved(cluster, node, reports)]
    return numbers, f"validators with their shard 70 slots after its expiry: {numbers}"


run_script(run_scenario)
