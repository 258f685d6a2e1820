"""After a key rotation or a move, the authority refuses the desired state that it has just
followed.

A validator that joined later has a DNS name, which stops resolving. The running authority keeps its
scheduled address. The key is then rotated as the guide says, so the new process has no records
file. In the control, the name keeps resolving.
"""

import subprocess

from support import BINARY, IS_CONTROL, require_within, wait_until


def is_schedule_extended(cluster):
    end_epoch = cluster.get_status()["schedule_end_epoch"]
    return bool(wait_until(lambda: cluster.get_status()["schedule_end_epoch"] > end_epoch + 1, 35))


def test_rotated_authority_cannot_start(cluster):
    hosts_path = cluster.directory / "hosts"
    hosts_path.write_text("127.0.0.1 localhost successor.test\n")
    subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    successor = cluster.nodes[5] = cluster.create_node()
    successor.address = f"successor.test:{successor.port}"
    successor.start()
    cluster.write_desired_state()
    require_within(
        lambda: cluster.get_status()["replaced_may_stop"], 60, "the replacement has ended", 0.3
    )

    if not IS_CONTROL:
        hosts_path.write_text("127.0.0.1 localhost\n")
    require_within(
        lambda: is_schedule_extended(cluster), 1, "the running authority signs further records"
    )
    print("the running authority keeps signing")

    keygen = cluster.run_process(
        [BINARY, "keygen", "--output", "authority-2.key", "--next-authority"]
    )
    cluster.write_desired_state(keygen.stdout)
    require_within(lambda: cluster.authority.poll() == 0, 20, "the old authority has handed over")
    cluster.authority_key = "authority-2.key"
    cluster.start_authority()
    is_extended = is_schedule_extended(cluster)
    last_line = (cluster.directory / "authority.log").read_text().splitlines()[-1]
    status = cluster.get_status()
    summary = f"live_count={status['live_count']} has_schedule_ended={status['has_schedule_ended']}; the new authority's exit status is {cluster.authority.poll()}: {last_line}"
    assert is_extended, summary
