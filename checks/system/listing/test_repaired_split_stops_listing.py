"""Builders submit while three of six validators hold a different schedule record, and the operator
then follows "Different records". `list` and `follow` fail afterwards. In the control, nobody
submits during the split.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, SetupError, require, send_http_request, wait_until
from support.even_split import split_schedule
from support.split_records import (
    stop_nodes,
)


def fetch_guarantors(node, core, slot):
    call = {"jsonrpc": "2.0", "id": 1, "method": "coreguard_guarantors", "params": [core, slot]}
    headers = {"Content-Type": "application/json"}
    _, body = send_http_request(node.port, "/", json.dumps(call), headers=headers)
    return {entry["index"] for entry in json.loads(body)["result"]}


def find_diverging_epoch(cluster):
    """Returns an epoch in which two of validators 0 to 2 guard a core only by their own record."""
    for epoch in range(int(cluster.get_slot()) // cluster.epoch_slots + 1, 13):
        for core in (0, 1):
            dropped, kept = (
                fetch_guarantors(cluster.nodes[index], core, epoch * cluster.epoch_slots)
                for index in (0, 5)
            )
            if len(dropped & {0, 1, 2}) >= 2 and len(dropped & kept) < 2:
                return epoch
    raise SetupError("both records have similar guarantors up to epoch 12")


def test_repaired_split_stops_listing(cluster):
    cluster.start(slot_ms=500, epoch_slots=20, rotation_slots=5, horizon_epochs=1)
    dropped_nodes = cluster.nodes[:3]
    kept_peers = split_schedule(cluster, dropped_nodes)
    cluster.start_nodes(dropped_nodes)
    cluster.sleep_until(find_diverging_epoch(cluster) * cluster.epoch_slots)
    with ThreadPoolExecutor(24) as executor:
        for index in range(24):
            path = cluster.create_file(1_000)
            if not IS_CONTROL:
                executor.submit(cluster.submit_file, path, "--timeout-secs", 1, core=index % 2)
            cluster.sleep_slots(0.7)
    log = (cluster.nodes[0].directory / "node.log").read_text()
    require("a peer has a different schedule record" in log, "the validators are not split")

    stop_nodes(dropped_nodes)
    for node in dropped_nodes:
        (node.data_directory / "logs/schedule").unlink()
        (node.data_directory / "state/proposal").unlink(missing_ok=True)
        node.write_config(f"bootstrap_peers = {json.dumps(kept_peers)}")
    cluster.start_nodes(dropped_nodes)
    cluster.start_authority()
    cluster.wait_until_ready(cluster.nodes)
    results = [cluster.submit_file(cluster.create_file(1_000), core=core) for core in (0, 1)]
    cluster.sleep_slots(40)

    def list_cores():
        return [cluster.run_client("list", "--core", core, timeout_secs=20) for core in (0, 1)]

    is_listed = wait_until(lambda: all(each.status == 0 for each in list_cores()), 30, 1)
    output = cluster.run_client("follow", "--core", 0, "--core", 1, timeout_secs=15).stdout
    is_followed = all(result.fields["package_hash"] in output for result in results)
    errors = [listing.last_error for listing in list_cores()]
    incomplete = cluster.get_status()["incomplete_validators"]
    assert not incomplete and is_listed and is_followed, (
        f"in slot {cluster.get_slot():.0f}, incomplete_validators={incomplete}, {is_followed=} for packages after the repair, and the errors of list are {errors}"
    )
