"""After a key rotation, `network authority --once` with the retired key exits with 0 and signs
nothing.

The command runs periodically, as from a timer whose --key was not updated. In the control, it gets
the new key.
"""

import time

from support import BINARY, IS_CONTROL, SetupError


def test_once_succeeds_with_retired_key(cluster):
    cluster.create_network(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    for validator in cluster.nodes:
        validator.start()
    cluster.wait_until_ready(cluster.nodes)
    keygen = cluster.run_process(
        [BINARY, "keygen", "--output", "authority-2.key", "--next-authority"]
    )
    cluster.write_desired_state(keygen.stdout)
    if (
        cluster.run_command(*cluster.get_authority_arguments(), "--once").fields["authority"]
        not in keygen.stdout
    ):
        raise SetupError("the authority was not handed over")

    cluster.authority_key = "authority-2.key" if IS_CONTROL else "authority.key"
    arguments = cluster.get_authority_arguments()
    results = []
    for _ in range(15):
        time.sleep(2)
        results.append(cluster.run_command(*arguments, "--once"))
    has_ended = cluster.get_status()["has_schedule_ended"]
    cluster.authority_key = "builder-0.key"
    unrelated = cluster.run_command(*cluster.get_authority_arguments(), "--once")
    summary = f"has_schedule_ended={has_ended}; exit statuses { {each.status for each in results} }, stderr {results[-1].stderr!r}; with a builder's key the exit status is {unrelated.status}"
    assert not (has_ended and results[-1].status == 0), summary
