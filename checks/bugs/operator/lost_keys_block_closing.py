"""After the guide's recovery from lost keys, no validator closes a slot until retention ends.

Three of six machines are lost, and are replaced as "Recover from wrong addresses or lost keys" says.
When all six validators are ready again, a builder is killed during an upload and resumes.
With --control, two machines are lost.
"""

import os
import signal

from harness import (
    BASE_PORT,
    BINARY,
    IS_CONTROL,
    fetch_http,
    log_message,
    run_scenario,
    stop_process,
    wait_until,
)  # fmt: skip

GATEWAY_PORT = BASE_PORT + 15


def recover_from_lost_keys(cluster):
    cluster.create_network()
    cluster.start_network()
    cluster.start_process(
        [BINARY, "gateway", *cluster.client_arguments, "--listen", f"127.0.0.1:{GATEWAY_PORT}"],
        cluster.directory / "gateway.log",
    )
    packages = cluster.submit_files(4)
    cluster.sleep_slots(30)

    for index in range(2 if IS_CONTROL else 3):
        cluster.validators[index].stop(signal.SIGKILL)
        lost_key = cluster.validators[index].keys["ed25519"]
        cluster.validators[index] = cluster.add_validator()
        cluster.validators[index].write_config(f'lost_predecessor = "{lost_key}"')
        cluster.validators[index].start()
    cluster.write_desired_state()
    wait_until(lambda: cluster.get_status()["live_count"] == 6, 90, "all successors have joined")
    cluster.wait_until_ready()
    cluster.sleep_slots(30)
    packages += cluster.submit_files(4)
    errors = list(filter(None, map(cluster.find_read_error, packages)))
    log_message(f"all six validators are ready, `submit` gets receipts, read errors: {errors}")

    (cluster.directory / "block").write_bytes(os.urandom(4_000_000))
    arguments = [
        "submit", *cluster.client_arguments, "--key", "builder.key", "--core", 0,
        "--file", "block", "--receipt", "block.receipt", "--journal", "block.journal",
    ]  # fmt: skip
    log_path = cluster.directory / "submit.log"
    builder = cluster.start_process([BINARY, *arguments, "--link-mbit", 1], log_path)
    wait_until(lambda: "sending package" in log_path.read_text(), 20, "the upload has begun", 0.002)
    stop_process(builder, signal.SIGKILL)
    cluster.sleep_slots(30)
    resumed = cluster.run_command(*arguments, "--timeout-secs", 75, timeout_secs=90)
    log_message(f"resumed submit: exit {resumed.returncode}: {resumed.stderr.strip()[-400:]}")
    summary = (
        f"the resumed submit exits with {resumed.returncode}; gateway /ready gives "
        f"{fetch_http(GATEWAY_PORT, '/ready')}; "
        f"incomplete_validators={cluster.get_status()['incomplete_validators']}"
    )
    return resumed.returncode != 0, summary


run_scenario(recover_from_lost_keys)
