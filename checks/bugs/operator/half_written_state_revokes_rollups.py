"""The authority signs a half-written desired state, which revokes every rollup for a whole record.

The file is rewritten in place with the same text, as by a script or over a slow link. The writer pauses
for two polls of the authority, after the validators and before the rollups, while a record falls due.
With --control, the text goes to a temporary file, which is renamed.
"""

import time

from harness import IS_CONTROL, log_message, run_scenario, wait_until


def rewrite_state(cluster):
    cluster.create_network(epoch_slots=20, horizon_epochs=1)
    cluster.start_network()
    state_path = cluster.directory / "desired-state.toml"
    output_path = cluster.directory / "edited.toml" if IS_CONTROL else state_path
    text = state_path.read_text()
    split_index = text.index("\n[[rollups]]")
    get_slot = lambda: cluster.validators[0].get_metrics("slot")["slot"]
    wait_until(lambda: get_slot() % 20 == 19, 30, "an epoch is in its last slot", 0.05)
    affected_slot = get_slot() + 21
    with open(output_path, "w") as output_file:
        output_file.write(text[:split_index])
        output_file.flush()
        time.sleep(1.1)
        output_file.write(text[split_index:])
    output_path.rename(state_path)

    wait_until(lambda: get_slot() >= affected_slot, 30, "that record is in force")
    rollup_count = len(cluster.get_status()["rollups"])
    package = cluster.submit_file(timeout_secs=5)
    if not package:
        log_message(cluster.last_error)
    summary = (
        f"{rollup_count} of 2 authorizations are in force; `submit` got a receipt: {bool(package)}"
    )
    return rollup_count == 0, summary


run_scenario(rewrite_state)
