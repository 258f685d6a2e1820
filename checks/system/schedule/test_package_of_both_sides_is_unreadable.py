"""During an even split of the schedule, a builder sends each package to the RPC of two validators,
one of each side, and gets receipts. After the repair, those packages must be readable with one
validator down. In the control, the builder submits after the repair.
"""

from base64 import b64decode
from collections import Counter

from support import IS_CONTROL
from support.even_split import (
    find_diverging_rotation,
    list_fetch_errors,
    repair_split,
    split_schedule,
    submit_packages,
)


def list_receipt_errors(cluster, node, hashes):
    errors = []
    for package_hash in hashes:
        if result := node.call_rpc("coreguard_receipt", package_hash).get("result"):
            (cluster.directory / "rpc.receipt").write_bytes(b64decode(result["receipt"]))
            verification = cluster.run_client("verify", "rpc.receipt")
            if verification.status != 0:
                errors.append(verification.last_error)
    return errors


def test_package_of_both_sides_is_unreadable(cluster):
    cluster.start(slot_ms=500, epoch_slots=20, rotation_slots=5, horizon_epochs=1)
    dropped_nodes = cluster.nodes[:3]
    kept_peers = split_schedule(cluster, dropped_nodes)
    cluster.start_nodes(dropped_nodes)
    slot, _ = find_diverging_rotation(cluster)
    if IS_CONTROL:
        repair_split(cluster, dropped_nodes, kept_peers)
        cluster.wait_until_ready(cluster.nodes)
        slot = cluster.get_next_rotation()
    hashes = submit_packages(cluster, slot, [cluster.nodes[0], cluster.nodes[5]])
    if not IS_CONTROL:
        repair_split(cluster, dropped_nodes, kept_peers)
        cluster.wait_until_ready(cluster.nodes)
    cluster.sleep_slots(80)

    print(f"incomplete_validators={cluster.get_status()['incomplete_validators']}")
    print(f"errors with six validators: {list_fetch_errors(cluster, hashes)}")
    receipt_errors = list_receipt_errors(cluster, cluster.nodes[0], hashes)
    cluster.nodes[5].stop()
    errors = list_fetch_errors(cluster, hashes)
    print(f"errors of fetch --receipt: {list_fetch_errors(cluster, hashes, '--receipt')}")
    assert not errors and not receipt_errors, (
        f"of {len(hashes)} certified packages, fetch with one validator down fails with {Counter(errors)}, and verify rejects validator 0's receipts with {Counter(receipt_errors)}"
    )
