"""The authority gives a replaced key another index, and `status` then lists a current validator in
`replaced_still_needed`. In the control a new key takes that index.
"""

from support import IS_CONTROL, require, wait_until


def test_key_moves_to_another_index(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    require(cluster.submit_file(cluster.create_file(5000)).fields, "no receipt")
    predecessor = cluster.replace_validator(5)
    require(wait_until(lambda: cluster.get_status()["replaced_may_stop"], 60), "no handover")
    if IS_CONTROL:
        cluster.replace_validator(4)
    else:
        cluster.nodes[4] = predecessor
        cluster.write_desired_state()
    cluster.sleep_slots(80)
    peers = cluster.get_status()["replaced_still_needed"]
    assert not peers, f"replaced_still_needed: {peers}"
