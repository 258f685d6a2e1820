"""A validator that starts first after an outage, on a backup from before a key rotation, accepts a
record of the retired key and never rejoins. In the control it keeps its own directory.
"""

import shutil
import signal

from coreguard_7ca1b54f.network import encode_records

from support import BINARY, IS_CONTROL, require
from support.retired_key import rotate_authority_key, sign_record


def test_restored_validator_follows_retired_key(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    node, *others = cluster.nodes
    cluster.authority.kill()
    cluster.authority.wait()
    end_epoch = cluster.get_status()["schedule_end_epoch"]
    node.stop(signal.SIGTERM)
    shutil.copytree(node.data_directory, node.directory / "backup")
    cluster.start_nodes([node])
    cluster.start_authority()
    retired_key = rotate_authority_key(cluster)
    cluster.sleep_slots(50)

    network = cluster.load_network()
    roster = network.records[0].roster
    record = sign_record(network, retired_key, end_epoch, roster)
    (cluster.directory / "forged.records").write_bytes(encode_records([record]))
    command = [
        BINARY,
        "network",
        "authority",
        "--network",
        "network.json",
        "--key",
        "authority.key",
    ]
    command += ["--desired-state", "desired-state.toml", "--records", "forged.records"]
    retired_authority = cluster.spawn_process(command, cluster.directory / "retired.log")

    for each in cluster.nodes:
        each.stop()
    if not IS_CONTROL:
        shutil.rmtree(node.data_directory)
        (node.directory / "backup").rename(node.data_directory)
    node.start()
    cluster.sleep_slots(30)
    log = (cluster.directory / "retired.log").read_text()
    require("forged.records" not in log, log)
    retired_authority.kill()
    cluster.start_nodes(others)
    node.stop(signal.SIGTERM)
    node.start()
    cluster.sleep_slots(20)
    status = cluster.get_status()
    print({name: value for name, value in status.items() if name.endswith("_validators")})
    remaining_secs = [each.get_metric("schedule_remaining_seconds") for each in cluster.nodes]
    print(f"validator 0 is ready: {node.is_ready()}")
    others[0].stop()
    result = cluster.submit_file(cluster.create_file(1000), "--timeout-secs", 10)
    print(f"submit with validator 1 down: exit {result.status} {result.last_error}")
    assert (remaining_secs[0] or 0) <= 1000, f"schedule_remaining_seconds: {remaining_secs}"
