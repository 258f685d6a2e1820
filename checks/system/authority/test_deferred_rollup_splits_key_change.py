"""One atomic edit replaces a rollup's key, and the authority signs only the revocation of the old key.

The new entry is what `keygen` prints, so it has no quota, like the old one. The operator renames the
complete file into place three slots before a record is due. In the control, that happens 17 slots before.
"""

from support import BINARY, IS_CONTROL, require

EPOCH_SLOTS = 20
EDIT_SLOT = EPOCH_SLOTS - (17 if IS_CONTROL else 3)


def test_deferred_rollup_splits_key_change(cluster):
    cluster.start(slot_ms=1000, epoch_slots=EPOCH_SLOTS, rotation_slots=5, horizon_epochs=1)
    state_path, edited_path = (cluster.directory / n for n in ("desired-state.toml", "edited.toml"))
    keygen = cluster.run_process([BINARY, "keygen", "--output", "builder-1.key", "--cores", "0,1"])
    validators = state_path.read_text().split("[[rollups]]")[0]
    revocation = f'revoked = ["{cluster.builders[0]["ed25519"]}"]\n'
    edited_path.write_text(revocation + validators + keygen.stdout)

    cluster.sleep_until(EPOCH_SLOTS + EDIT_SLOT - 1)
    arguments = ["--key", "authority.key", "--desired-state", edited_path, "--horizon-epochs", 1]
    changes = cluster.run_client("network", "authority", *arguments, "--dry-run").fields["changes"]
    epochs = {change["first_epoch"] for change in changes}
    require(len(changes) == 4 and len(epochs) == 1, f"--dry-run shows {changes}")
    cluster.sleep_until(EPOCH_SLOTS + EDIT_SLOT)
    edited_path.replace(state_path)
    require(cluster.get_slot() < 2 * EPOCH_SLOTS - 1, "the edit was too late for the record")

    [epoch] = epochs
    cluster.sleep_until(epoch * EPOCH_SLOTS + 2)
    old_result, new_result = (
        cluster.submit_file(cluster.create_file(1_000), "--timeout-secs", 5, builder_index=index)
        for index in (0, 1)
    )
    require(old_result.status != 0, "the old key is not revoked")
    assert new_result.status == 0, (
        f"--dry-run showed all changes in epoch {epoch}, in which neither key can submit: "
        f"{new_result.last_error}; rollups: {cluster.get_status()['rollups']}"
    )
