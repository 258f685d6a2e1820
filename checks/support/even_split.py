"""Gives validators 0 to 2 of six a different schedule record, and repairs that by the guide."""

import json
from base64 import b64decode, b64encode
from concurrent.futures import ThreadPoolExecutor

from coreguard_7ca1b54f import build_package, load_key

from . import SetupError, require
from .split_records import restore_disks, save_disks, sign_records, stop_authority, stop_nodes


def split_schedule(cluster, dropped_nodes):
    """Gives `dropped_nodes` records of 3 epochs, and the others records of 25 epochs."""
    stop_authority(cluster)
    stop_nodes(cluster.nodes)
    save_disks(cluster.nodes, "common")
    cluster.start_nodes(cluster.nodes)
    sign_records(cluster, 12, "lost.records")
    stop_nodes(cluster.nodes)
    save_disks(dropped_nodes, "dropped")
    restore_disks(cluster.nodes, "common")
    for node in cluster.nodes:
        node.start()
    cluster.sleep_slots(6)
    sign_records(cluster, 100, "authority.key.records")
    peers = cluster.run_client("network", "peers").fields["peers"]
    stop_nodes(dropped_nodes)
    restore_disks(dropped_nodes, "dropped")
    return peers[len(dropped_nodes) :]


def fetch_guarantors(node, core, slot):
    return {each["index"] for each in node.call_rpc("coreguard_guarantors", core, slot)["result"]}


def find_diverging_rotation(cluster):
    """Returns a slot and a core for which each side has two guarantors only by its own record."""
    for slot in range(
        cluster.get_next_rotation(), 13 * cluster.epoch_slots, cluster.rotation_slots
    ):
        for core in (0, 1):
            dropped, kept = (fetch_guarantors(cluster.nodes[i], core, slot) for i in (0, 5))
            is_first = slot % cluster.epoch_slots == 0
            if (
                is_first
                and len(dropped & {0, 1, 2}) >= 2
                and len(dropped & kept) < 2
                and len(kept & {3, 4, 5}) >= 2
            ):
                return slot, core
    raise SetupError("both records have similar guarantors up to epoch 12")


def repair_split(cluster, dropped_nodes, kept_peers):
    """Follows "Different records" in the operator guide."""
    stop_nodes(dropped_nodes)
    for node in dropped_nodes:
        (node.data_directory / "logs/schedule").unlink()
        (node.data_directory / "state/proposal").unlink(missing_ok=True)
        node.write_config(f"bootstrap_peers = {json.dumps(kept_peers)}")
        node.start()
    cluster.start_authority()


def submit_packages(cluster, first_slot, nodes):
    """Sends 16 packages to the RPC of each of `nodes`. Returns the hashes of those for which the
    last node gave a valid receipt, which is saved as HASH.receipt."""
    network, key = cluster.load_network(), load_key(cluster.directory / "builder-0.key")
    replies, hashes = {}, []
    with ThreadPoolExecutor(64) as executor:
        for slot in range(first_slot, first_slot + 8):
            cluster.sleep_until(slot + 0.1)
            for core in (0, 1):
                package = build_package(network, key, core, b"%d" % len(replies), anchor_slot=slot)
                extrinsics = [b64encode(package.extrinsic_data).decode()]
                params = core, b64encode(package.encoding).decode(), extrinsics
                for node in nodes:
                    reply = executor.submit(node.call_rpc, "coreguard_submitAndWait", *params)
                    replies[f"0x{package.hash.hex()}"] = reply
    for package_hash, reply in replies.items():
        if result := reply.result().get("result"):
            path = cluster.directory / f"{package_hash}.receipt"
            path.write_bytes(b64decode(result["receipt"]))
            verification = cluster.run_client("verify", "--offline", path)
            require(verification.status == 0, f"verify failed: {verification.last_error}")
            hashes.append(package_hash)
    require(hashes, "no package has a receipt")
    return hashes


def list_fetch_errors(cluster, hashes, option="--package"):
    """Runs `fetch file` with `option`, which is --package or --receipt, for each of `hashes`."""

    def fetch_file(package_hash):
        output = cluster.directory / f"{package_hash}.output"
        output.unlink(missing_ok=True)
        value = package_hash if option == "--package" else f"{package_hash}.receipt"
        arguments = option, value, "--output", output
        return cluster.run_client("fetch", "file", *arguments, timeout_secs=20)

    with ThreadPoolExecutor(16) as executor:
        return [each.last_error for each in executor.map(fetch_file, hashes) if each.status != 0]
