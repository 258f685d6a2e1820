"""After a key rotation or a move, the authority refuses the desired state that it has just followed.

A validator that joined later has a DNS name, which stops resolving. The running authority keeps its
scheduled address. The key is then rotated as the guide says, so the new process has no records file.
With --control, the name keeps resolving.

The script runs in its own mount and network namespaces, where a private file is /etc/hosts.
"""

import os
import subprocess
import sys

from harness import IS_CONTROL, log_message, poll_until, run_scenario, wait_until

if "--in-namespace" not in sys.argv:
    options = ["--mount", "--net"] + (["--map-root-user"] if os.geteuid() else [])
    os.execvp("unshare", ["unshare", *options, sys.executable, *sys.argv, "--in-namespace"])


def is_schedule_extended(cluster):
    end_epoch = cluster.get_status()["schedule_end_epoch"]
    return bool(poll_until(lambda: cluster.get_status()["schedule_end_epoch"] > end_epoch + 1, 35))


def rotate_key(cluster):
    hosts_path = cluster.directory / "hosts"
    hosts_path.write_text("127.0.0.1 localhost successor.test\n")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
    cluster.create_network()
    cluster.start_network()
    successor = cluster.validators[5] = cluster.add_validator()
    successor.address = f"successor.test:{successor.port}"
    successor.start()
    cluster.write_desired_state()
    wait_until(lambda: cluster.get_status()["replaced_may_stop"], 60, "the replacement has ended")

    if not IS_CONTROL:
        hosts_path.write_text("127.0.0.1 localhost\n")
    wait_until(
        lambda: is_schedule_extended(cluster), 1, "the running authority signs further records"
    )
    log_message("the running authority keeps signing")

    keygen = cluster.run_command("keygen", "--output", "authority-2.key", "--next-authority")
    cluster.desired_state_header = keygen.stdout
    cluster.write_desired_state()
    wait_until(lambda: cluster.authority.poll() == 0, 20, "the old authority has handed over")
    cluster.start_authority(key="authority-2.key")
    is_extended = is_schedule_extended(cluster)
    last_line = (cluster.directory / "authority.log").read_text().splitlines()[-1]
    status = cluster.get_status()
    summary = (
        f"live_count={status['live_count']} has_schedule_ended={status['has_schedule_ended']}; "
        f"the new authority's exit status is {cluster.authority.poll()}: {last_line}"
    )
    return not is_extended, summary


run_scenario(rotate_key)
