"""Two of six validators start on live backups without `state/checkpoint`, as release 0.2.0 takes them,
while a third one is down. They are called whole without a certified package, which is lost
when two other disks are then replaced. With --control the backups keep their checkpoints."""

import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from coreguard import Network, verify_receipt
from harness import IS_CONTROL, require, run_script, wait_until
from shard_probe import list_unserved


def is_whole(node):
    names = ["coreguard_unsynced_slots", "coreguard_missing_shards"]
    return node.is_ready() and all(node.get_metric(name) == 0 for name in names)


def run_scenario(cluster):
    cluster.start(slot_ms=500)
    nodes = cluster.nodes[:2]
    require(cluster.submit_file(cluster.create_file(10_000)).fields, "no receipt")
    for node in nodes:
        ignore = shutil.ignore_patterns("state")
        shutil.copytree(node.data_directory, node.directory / "backup", ignore=ignore)
    path = cluster.create_file(10_000)
    cluster.sleep_until(cluster.submit_file(path).fields["anchor_slot"] + 40)
    for node in nodes:
        node.stop(signal.SIGTERM)
        backup = node.directory / "backup"
        shutil.copytree(node.data_directory / "state", backup / "state")
        if not IS_CONTROL:
            (backup / "state/checkpoint").unlink()
        shutil.rmtree(node.data_directory)
        backup.rename(node.data_directory)
    cluster.nodes[5].stop(signal.SIGTERM)
    cluster.start_nodes(nodes)

    if not wait_until(lambda: all(map(is_whole, nodes)), 30):
        return False, "the restored validators are not called whole"
    cluster.sleep_slots(40)
    status = cluster.get_status()
    print({name: value for name, value in status.items() if name.endswith("_validators")})
    contents = Path(f"{path}.receipt").read_bytes()
    report = verify_receipt(Network.load(cluster.network_path), contents).report
    lacking = [node.number for node in nodes if list_unserved(cluster, node, [report])]
    incomplete = status["incomplete_validators"]
    summary = f"incomplete_validators: {incomplete}; validators without the shard: {lacking}"

    for node in cluster.nodes[2:4]:
        node.stop(signal.SIGTERM)
        shutil.rmtree(node.data_directory)
    cluster.start_nodes([*cluster.nodes[2:4], cluster.nodes[5]])
    cluster.sleep_slots(40)
    selector = ["--receipt", f"{path}.receipt", "--from-shards"]
    fetch = cluster.run_client("fetch", "file", *selector, "--output", "output", timeout_secs=30)
    summary += f"; fetch after two more lost disks: {fetch.last_error if fetch.status else 'ok'}"
    return bool(set(lacking) - set(incomplete)), summary


run_script(run_scenario)
