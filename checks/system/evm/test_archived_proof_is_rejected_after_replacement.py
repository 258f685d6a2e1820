"""After validators were replaced, the verifier rejects the only proof that an archive gives."""

from support import BINARY, IS_CONTROL, require_within
from support.evm_node import deploy_verifier, get_chain_options, start_anvil, start_feeder

RETENTION_SLOTS = 30


def test_archived_proof_is_rejected_after_replacement(cluster):
    def verify_package(name):
        proof = ["proof", "--receipt", f"{name}.receipt", "--output", f"{name}.proof", "--evm"]
        result = cluster.run_client(*proof, "--archive", "archive")
        if result.status != 0:
            return result
        verify = ["evm", "verify", *get_chain_options(), "--contract", contract, f"{name}.proof"]
        return cluster.run_command(*verify)

    cluster.start(
        slot_ms=500,
        epoch_slots=10,
        rotation_slots=5,
        horizon_epochs=3,
        retention_slots=RETENTION_SLOTS,
        state_header="block_ms = 250\n",
    )
    start_anvil(cluster)
    contract = deploy_verifier(cluster)
    start_feeder(cluster, contract)
    archive = ["archive", "--network", "network.json", "--core", "0", "--store", "archive"]
    cluster.spawn_process([BINARY, *archive], cluster.directory / "archive.log")
    # Validators keep the last event before a pause for longer, so "old" must not be that.
    for name in ["old", "filler-1", "filler-2"]:
        cluster.publish_file(name).require_success()
    require_within(lambda: verify_package("old").status == 0, 30, "the first proof verifies")
    deletion_slot = cluster.get_slot() + 2 * RETENTION_SLOTS + 60

    # Every quorum of five has one of these two.
    for index in [] if IS_CONTROL else [4, 5]:
        cluster.replace_validator(index)
        cluster.wait_until_ready([cluster.nodes[index]])
        cluster.sleep_slots(40)
    cluster.sleep_until(deletion_slot)
    cluster.publish_file("new").require_success()
    require_within(lambda: verify_package("new").status == 0, 30, "the verifier is fed")

    result = verify_package("old")
    assert result.status == 0, f"a new proof of an archived package fails: {result.last_error}"
