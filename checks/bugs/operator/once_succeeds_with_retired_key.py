"""After a key rotation, `network authority --once` with the retired key exits with 0 and signs nothing.

The command runs periodically, as from a timer whose --key was not updated.
With --control, it gets the new key.
"""

import time

from harness import IS_CONTROL, SetupError, run_scenario


def run_periodically(cluster):
    cluster.create_network()
    for validator in cluster.validators:
        validator.start()
    cluster.wait_until_ready()
    keygen = cluster.run_command("keygen", "--output", "authority-2.key", "--next-authority")
    cluster.desired_state_header = keygen.stdout
    cluster.write_desired_state()
    if (
        cluster.run_json(*cluster.get_authority_arguments(), "--once")["authority"]
        not in keygen.stdout
    ):
        raise SetupError("the authority was not handed over")

    arguments = cluster.get_authority_arguments(
        "authority-2.key" if IS_CONTROL else "authority.key"
    )
    results = []
    for _ in range(15):
        time.sleep(2)
        results.append(cluster.run_command(*arguments, "--once"))
    has_ended = cluster.get_status()["has_schedule_ended"]
    unrelated = cluster.run_command(*cluster.get_authority_arguments("builder.key"), "--once")
    summary = (
        f"has_schedule_ended={has_ended}; exit statuses {set(each.returncode for each in results)}, "
        f"stderr {results[-1].stderr!r}; with builder.key the exit status is {unrelated.returncode}"
    )
    return has_ended and results[-1].returncode == 0, summary


run_scenario(run_periodically)
