"""Two of six validators start on live backups without `state/custody-cursor`, as release 0.2.0 takes
them, while a third one is down. They are called whole without a certified package, which is lost
when two other disks are then replaced. In the control the backups keep their checkpoints.
"""

import shutil
import signal

from support import IS_CONTROL, require, wait_until
from support.cluster import Node
from support.shard_probe import list_unserved


def test_sweep_ends_without_restoring(cluster):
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
            (backup / "state/custody-cursor").unlink()
        shutil.rmtree(node.data_directory)
        backup.rename(node.data_directory)
    cluster.nodes[5].stop(signal.SIGTERM)
    cluster.start_nodes(nodes)

    if not wait_until(lambda: all(map(Node.is_whole, nodes)), 30):
        print("the restored validators are not called whole")
        return
    cluster.sleep_slots(40)
    status = cluster.get_status()
    print({name: value for name, value in status.items() if name.endswith("_validators")})
    report = cluster.read_report(path)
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
    assert not set(lacking) - set(incomplete), summary
