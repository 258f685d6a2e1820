"""After the guide's recovery from lost keys, no validator closes a slot until retention ends.

Three of six machines are lost, and are replaced as "Recover from wrong addresses or lost keys"
says. When all six validators are ready again, a builder is killed during an upload and resumes. In
the control, two machines are lost.
"""

import os
import signal
from functools import partial

from support import BASE_PORT, BINARY, IS_CONTROL, require_within, send_http_request
from support.cluster import stop_process
from support.load import certify_files, find_read_error
from support.split_records import stop_authority

GATEWAY_PORT = BASE_PORT + 15


def has_recovered(cluster):
    arguments = ["network", "recover", *cluster.get_plan_arguments()]
    return cluster.run_client(*arguments, timeout_secs=120).status == 0


def test_lost_keys_block_closing(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    cluster.start_gateway(GATEWAY_PORT)
    packages = certify_files(cluster, 4)
    cluster.sleep_slots(30)

    stop_authority(cluster)
    for index in range(2 if IS_CONTROL else 3):
        cluster.nodes[index].stop()
        lost_key = cluster.nodes[index].keys["ed25519"]
        cluster.nodes[index] = cluster.create_node()
        cluster.nodes[index].write_config(f'lost_predecessor = "{lost_key}"')
        cluster.nodes[index].start()
    cluster.write_desired_state()
    require_within(lambda: has_recovered(cluster), 120, "the ledger is recovered", 1)
    cluster.start_authority()
    require_within(
        lambda: cluster.get_status()["live_count"] == 6, 90, "all successors have joined", 0.3
    )
    cluster.wait_until_ready(cluster.nodes)
    cluster.sleep_slots(30)
    packages += certify_files(cluster, 4)
    errors = list(filter(None, map(partial(find_read_error, cluster), packages)))
    print(f"all six validators are ready, `submit` gets receipts, read errors: {errors}")

    (cluster.directory / "block").write_bytes(os.urandom(4_000_000))
    arguments = [
        "submit",
        "--network",
        "network.json",
        "--key",
        "builder-0.key",
        "--core",
        0,
        "--file",
        "block",
        "--receipt",
        "block.receipt",
        "--journal",
        "block.journal",
    ]
    log_path = cluster.directory / "submit.log"
    builder = cluster.spawn_process([BINARY, *arguments, "--link-mbit", 1], log_path)
    require_within(
        lambda: "sending package" in log_path.read_text(), 20, "the upload has begun", 0.002
    )
    stop_process(builder, signal.SIGKILL)
    cluster.sleep_slots(30)
    resumed = cluster.run_command(*arguments, "--timeout-secs", 75, timeout_secs=90)
    print(f"resumed submit: exit {resumed.status}: {resumed.stderr.strip()[-400:]}")
    summary = f"the resumed submit exits with {resumed.status}; gateway /ready gives {send_http_request(GATEWAY_PORT, '/ready')}; incomplete_validators={cluster.get_status()['incomplete_validators']}"
    assert resumed.status == 0, summary
