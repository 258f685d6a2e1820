"""Step 1 of the rolling upgrade runs the new `status` on a healthy network of e1ce96c. It must not
say that no validator answers, or that there is no quorum. With --control the network runs 6912f48."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import IS_CONTROL, require, run_script
from upgrade.releases import NEW_BINARY, select_release, upgrade_node


def run_scenario(cluster):
    select_release("6912f48" if IS_CONTROL else "e1ce96c")
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=4)
    cluster.sleep_until(55)
    command = [NEW_BINARY, "status", "--network", "network.json", "--json"]
    first_error = cluster.run_process(command).last_error
    upgrade_node(cluster.nodes[0])
    cluster.wait_until_ready(cluster.nodes)
    fields = cluster.run_process(command).fields
    require(cluster.submit_file(cluster.create_file(100)).status == 0, "the submission failed")
    return "no validator answered" in first_error or fields["has_quorum"] is False, (
        f"the error before the upgrade is {first_error[:40]!r}; after one upgrade, has_quorum is "
        f"{fields['has_quorum']}, and assuring_count is {fields['assuring_count']}"
    )


run_script(run_scenario)
