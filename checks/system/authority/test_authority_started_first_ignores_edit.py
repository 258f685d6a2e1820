"""A rollup is added and another revoked during an outage that outlasts the schedule. The authority
starts 8 s before the validators. Its new records must follow the edited file. In the control it
starts after the validators.
"""

import time

from support import IS_CONTROL, require


def test_authority_started_first_ignores_edit(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=4)
    require(cluster.submit_file(cluster.create_file(100)).status == 0, "the submission failed")
    cluster.authority.kill()
    cluster.authority.wait()
    for node in cluster.nodes:
        node.stop()
    revoked_key = cluster.builders[0]["ed25519"]
    cluster.builders = [cluster.generate_key("builder-1.key")]
    cluster.write_desired_state(f'revoked = ["{revoked_key}"]\n')
    cluster.sleep_slots(55)
    if not IS_CONTROL:
        cluster.start_authority()
    time.sleep(8)
    for node in cluster.nodes:
        node.start()
    if IS_CONTROL:
        time.sleep(3)
        cluster.start_authority()
    cluster.wait_until_ready(cluster.nodes)
    cluster.sleep_slots(10)
    revoked, added = [
        cluster.submit_file(cluster.create_file(100), "--timeout-secs", 5, builder_index=index)
        for index in range(2)
    ]
    print((cluster.directory / "authority.log").read_text())
    assert revoked.status != 0 and added.status == 0, (
        f"in slot {cluster.get_slot():.0f} the revoked rollup's submit exits with {revoked.status}, and the added rollup's with {added.status}: {added.last_error}"
    )
