"""The authority signs a half-written desired state, which revokes every rollup for a whole record.

The file is rewritten in place with the same text, as by a script or over a slow link. The writer
pauses for two polls of the authority, after the validators and before the rollups, while a record
falls due. In the control, the text goes to a temporary file, which is renamed.
"""

import time

from support import IS_CONTROL, require_within


def test_half_written_state_revokes_rollups(cluster):
    cluster.start(slot_ms=500, epoch_slots=20, rotation_slots=5, horizon_epochs=1)
    state_path = cluster.directory / "desired-state.toml"
    output_path = cluster.directory / "edited.toml" if IS_CONTROL else state_path
    text = state_path.read_text()
    split_index = text.index("[[rollups]]")

    def get_slot():
        return cluster.nodes[0].get_metric("slot")

    require_within(lambda: get_slot() % 20 == 19, 30, "an epoch is in its last slot", 0.05)
    affected_slot = get_slot() + 21
    with open(output_path, "w") as output_file:
        output_file.write(text[:split_index])
        output_file.flush()
        time.sleep(1.1)
        output_file.write(text[split_index:])
    output_path.rename(state_path)

    require_within(lambda: get_slot() >= affected_slot, 30, "that record is in force")
    rollup_count = len(cluster.get_status()["rollups"])
    result = cluster.publish_file("block", timeout_secs=5)
    summary = f"{rollup_count} of 2 authorizations are in force; `submit` exits with {result.status} {result.last_error}"
    assert rollup_count != 0, summary
