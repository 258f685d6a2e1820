"""The authority of a production network hands the schedule to a well-known key of `devnet`, and
schedules such a key as a validator. In the control both keys come from `keygen`.
"""

from support import BASE_PORT, BINARY, IS_CONTROL, require, wait_until


def get_key_paths(cluster):
    """Returns the key files of the next authority and of the next validator 5."""
    if IS_CONTROL:
        paths = ["next-authority.key", "next-validator.key"]
        for path in paths:
            cluster.generate_key(path)
        return paths
    log_path = cluster.directory / "devnet.log"
    command = [BINARY, "devnet", "--dir", "devnet", "--base-port", BASE_PORT + 20]
    devnet = cluster.spawn_process(command, log_path)
    require(wait_until(lambda: "ready" in log_path.read_text(), 60), log_path.read_text())
    devnet.terminate()
    devnet.wait(30)
    # `devnet` writes no file for its authority's seed.
    (cluster.directory / "devnet/authority.key").touch(0o600)
    (cluster.directory / "devnet/authority.key").write_text(f"0x{'ff' * 32}\n")
    return ["devnet/authority.key", "devnet/validator-0/validator.key"]


def test_development_keys_accepted(cluster):
    authority_path, validator_path = get_key_paths(cluster)
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    keys = cluster.run_command("show-key", "--key", validator_path)
    if keys.status == 0:
        original_keys, cluster.nodes[5].keys = cluster.nodes[5].keys, keys.fields
        cluster.write_desired_state()
        cluster.nodes[5].keys = original_keys
    is_scheduled = wait_until(lambda: cluster.get_status()["unreachable_validators"] == [5], 25)
    print(f"{validator_path} holds index 5: {is_scheduled}")

    header = cluster.run_process([BINARY, "show-key", "--key", authority_path, "--next-authority"])
    cluster.write_desired_state(header.stdout)
    wait_until(lambda: cluster.authority.poll() is not None, 15)
    cluster.authority_key = authority_path
    result = cluster.run_client("network", "authority", "--once", *cluster.get_plan_arguments())
    print(f"the authority with {authority_path}: {result.stdout.strip() or result.last_error}")
    is_authority = result.status == 0
    require(not IS_CONTROL or (is_scheduled and is_authority), "a random key was refused")
    summary = f"accepted as a validator: {is_scheduled}, as the authority: {is_authority}"
    assert not (not IS_CONTROL and (is_scheduled or is_authority)), summary
