"""A replaced validator stays in `replaced_still_needed` after its successor has moved.

The successor announces its new address with `public_address`. In the control it only restarts.
"""

import signal

from support import IS_CONTROL, require, wait_until

PORT_OFFSET = 50
TIMEOUT_SECS = 40


def test_moved_successor_blocks_release(cluster):
    cluster.start(slot_ms=250, epoch_slots=20, rotation_slots=10, horizon_epochs=1)
    require(cluster.submit_file(cluster.create_file(10_000)).fields, "no receipt")
    cluster.replace_validator(5)
    successor = cluster.nodes[5]

    def is_released():
        return cluster.get_status("--samples", 0)["replaced_may_stop"]

    require(wait_until(is_released, 60, 1), "the handover did not end")
    cluster.sleep_slots(2 * cluster.epoch_slots)
    successor.stop(signal.SIGTERM)
    if not IS_CONTROL:
        successor.port += PORT_OFFSET
        successor.address = f"127.0.0.1:{successor.port}"
        successor.write_config(f'public_address = "{successor.address}"')
    cluster.start_nodes([successor])
    has_bug = not wait_until(is_released, TIMEOUT_SECS, 1)
    status = cluster.get_status()
    require(not status["unreachable_validators"], "the successor is unreachable")
    names = ["replaced_still_needed", "incomplete_validators", "fewest_holders"]
    assert not has_bug, str({name: status[name] for name in names})
