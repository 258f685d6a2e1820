"""A validator that holds another record than its peers keeps it for good. In the control it is
restored together with them, and so holds theirs.
"""

import shutil
import signal

from support import IS_CONTROL, require


def sign_records(cluster, horizon_epochs):
    cluster.horizon_epochs = horizon_epochs
    arguments = ["--network", "network.json", "--records", f"{horizon_epochs}.records", "--once"]
    result = cluster.run_command("network", "authority", *arguments, *cluster.get_plan_arguments())
    require(result.status == 0, f"network authority failed: {result.last_error}")


def test_split_schedule_never_repaired(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=4)
    node, *others = cluster.nodes
    cluster.authority.kill()
    cluster.authority.wait()
    for each in cluster.nodes:
        each.stop(signal.SIGTERM)
        shutil.copytree(each.data_directory, each.directory / "backup")
    cluster.start_nodes(cluster.nodes)
    sign_records(cluster, 4_000)
    for each in cluster.nodes:
        each.stop(signal.SIGTERM)
    for each in cluster.nodes if IS_CONTROL else others:
        shutil.rmtree(each.data_directory)
        (each.directory / "backup").rename(each.data_directory)
    for each in others:
        each.start()
    cluster.sleep_slots(10)
    sign_records(cluster, 100)

    node.start()
    for _ in range(60):
        cluster.sleep_slots(1)
        if node.process.poll() is not None:
            print(f"validator 0 exited with status {node.process.returncode}; restarting it")
            node.start()
    remaining_secs = node.get_metric("schedule_remaining_seconds")
    require(remaining_secs, "validator 0 has no schedule")
    others[0].stop()
    result = cluster.submit_file(cluster.create_file(1000), "--timeout-secs", 20)
    summary = f"validator 0 has {remaining_secs} s of records; submit exits with {result.status}"
    assert remaining_secs <= 1000 and result.status == 0, summary
