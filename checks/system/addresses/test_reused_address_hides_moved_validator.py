"""`status` calls a moved validator unreachable once another validator listens at its former
address.

Validator 1 moves to a new port, and validator 0 then moves to the port that it has freed. Validator
5 stops, which leaves a quorum. In the control, validator 0 moves to an unused port.
"""

import signal

from support import BASE_PORT, IS_CONTROL
from support.load import certify_files


def move_validator(cluster, validator, port):
    validator.move_to_port(port)
    cluster.wait_until_ready(cluster.nodes)
    cluster.sleep_slots(20)


def test_reused_address_hides_moved_validator(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    freed_port = cluster.nodes[1].port
    move_validator(cluster, cluster.nodes[1], BASE_PORT + 10)
    move_validator(cluster, cluster.nodes[0], BASE_PORT + 11 if IS_CONTROL else freed_port)
    unreachable_lists = [cluster.get_status()["unreachable_validators"] for _ in range(5)]
    print(f"all six are ready; unreachable_validators in five runs: {unreachable_lists}")

    cluster.nodes[5].stop(signal.SIGTERM)
    certify_files(cluster, 2)
    status = cluster.get_status()
    dry_run = cluster.run_command(*cluster.get_authority_arguments(), "--dry-run")
    print(f"--dry-run: exit {dry_run.status} {dry_run.stderr.strip()[:70]}")
    summary = f"five validators give receipts; has_quorum={status['has_quorum']} unreachable_validators={status['unreachable_validators']}"
    assert not all(unreachable_lists), summary
