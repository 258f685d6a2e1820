"""After `network recover` from a third of the keys, one stopped validator blocks new clients.

With CONTROL=1, no validator stops after the recovery.
"""

from support import IS_CONTROL, operator_steps


def test_recovered_network_needs_all_known_validators(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    cluster.sleep_slots(10)
    operator_steps.stop_authority(cluster)
    for index in range(2, 6):
        cluster.nodes[index].stop()
    for index in range(2, 6):
        lost_key = cluster.nodes[index].keys["ed25519"]
        cluster.replace_validator(index, f'lost_predecessor = "{lost_key}"')
    operator_steps.run_recovery(cluster, attempt_count=4).require_success()
    cluster.start_authority()
    cluster.wait_until_ready(cluster.nodes)
    cluster.sleep_slots(20)
    if not IS_CONTROL:
        cluster.nodes[1].stop()

    status = cluster.get_status("--samples", 0)

    assert status["has_quorum"], f"status calls {status['unreachable_validators']} unreachable"
