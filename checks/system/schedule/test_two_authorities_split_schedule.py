"""Two authority processes with different horizons sign records for the same epochs at once. A
builder then sends each package to the RPC of two validators, and gets receipts. All validators must
have the same guarantors, and those packages must be listed and readable with one validator down.
"""

from base64 import b64decode, b64encode
from concurrent.futures import ThreadPoolExecutor

from coreguard_7ca1b54f import build_package, load_key

from support import require


def submit_packages(cluster, first_slot, nodes):
    """Sends 16 packages to the RPC of each of `nodes`. Returns the hashes of those for which the
    last node gave a receipt, which is saved as HASH.receipt."""
    network, key = cluster.load_network(), load_key(cluster.directory / "builder-0.key")
    replies = {}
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
    results = {package_hash: each.result().get("result") for package_hash, each in replies.items()}
    for package_hash, result in results.items():
        if result:
            (cluster.directory / f"{package_hash}.receipt").write_bytes(
                b64decode(result["receipt"])
            )
    return [package_hash for package_hash, result in results.items() if result]


def test_two_authorities_split_schedule(cluster):
    cluster.create_network(slot_ms=500, epoch_slots=20, rotation_slots=5, horizon_epochs=1)
    cluster.start_nodes(cluster.nodes)
    authorities = []
    for cluster.horizon_epochs in (12, 100):
        cluster.start_authority("--records", f"{cluster.horizon_epochs}.records")
        authorities.append(cluster.authority)
    hashes = submit_packages(cluster, cluster.get_next_rotation(45), cluster.nodes[::5])
    require(hashes, "no package has a receipt")
    assert [each.poll() for each in authorities] == [None, None]

    for slot in range(0, 90 * cluster.epoch_slots, cluster.epoch_slots):
        replies = [node.call_rpc("coreguard_guarantors", 0, slot) for node in cluster.nodes]
        groups = {tuple(each["index"] for each in reply["result"]) for reply in replies}
        assert len(groups) == 1, f"slot {slot}: {groups}"
    cluster.sleep_slots(40)
    cluster.nodes[5].stop()
    listed = "".join(str(cluster.run_client("list", "--core", core).fields) for core in (0, 1))
    assert [each for each in hashes if each not in listed] == []
    for package_hash in hashes:
        arguments = "--package", package_hash, "--output", f"{package_hash}.output"
        result = cluster.run_client("fetch", "file", *arguments, timeout_secs=20)
        assert result.status == 0, result.last_error
        result = cluster.run_client("verify", "--online", f"{package_hash}.receipt")
        assert result.status == 0, result.last_error
