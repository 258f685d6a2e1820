"""Both sides of an even split guarantee a package, and five validators assure it. After the repair,
two assurers return to backups. Three shards remain, so the package must not be denied. In the
control, the builder submits after the repair.
"""

import shutil

from support import IS_CONTROL, require, wait_until
from support.even_split import (
    fetch_guarantors,
    find_diverging_rotation,
    list_fetch_errors,
    repair_split,
    split_schedule,
    submit_packages,
)


def test_certified_package_is_withdrawn(cluster):
    cluster.start(slot_ms=500, epoch_slots=20, rotation_slots=5, horizon_epochs=1)
    dropped_nodes = cluster.nodes[:3]
    kept_peers = split_schedule(cluster, dropped_nodes)
    cluster.start_nodes(dropped_nodes)
    slot, core = find_diverging_rotation(cluster)
    guarantors = fetch_guarantors(cluster.nodes[5], core, slot)
    absent_node, *assurers = sorted(cluster.nodes[3:], key=lambda node: node.number in guarantors)
    absent_node.stop()
    for node in assurers:
        cluster.run_process(["cp", "-a", node.data_directory, node.directory / "backup"])
    if IS_CONTROL:
        repair_split(cluster, dropped_nodes, kept_peers)
        slot = cluster.get_next_rotation(20)
    hashes = submit_packages(cluster, slot, [cluster.nodes[0], assurers[0]])
    if not IS_CONTROL:
        repair_split(cluster, dropped_nodes, kept_peers)
    cluster.sleep_slots(10)
    require(not list_fetch_errors(cluster, hashes, "--receipt"), "a fetch failed before the loss")

    for node in assurers:
        node.stop()
        shutil.rmtree(node.data_directory)
        (node.directory / "backup").rename(node.data_directory)
    for node in (absent_node, *assurers):
        node.start()
    cluster.sleep_slots(60)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 30)

    errors = list_fetch_errors(cluster, hashes)
    listings = [cluster.run_client("list", "--core", core, timeout_secs=20) for core in (0, 1)]
    list_errors = [each.last_error for each in listings if each.status != 0]
    output = "".join(each.stdout for each in listings)
    omitted = [] if list_errors else [each for each in hashes if each not in output]
    for package_hash in omitted[:1]:
        print(cluster.nodes[5].call_rpc("coreguard_packageStatus", package_hash))
    print(f"incomplete_validators={cluster.get_status()['incomplete_validators']}")
    print(f"errors of fetch --receipt: {list_fetch_errors(cluster, hashes, '--receipt')}")
    assert not errors and not omitted, (
        f"of {len(hashes)} certified packages, list omits {len(omitted)} with {list_errors=}, and fetch fails for {len(errors)}: {errors[:1]}"
    )
