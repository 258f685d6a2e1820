"""`verify --online` accepts a retired authority key's receipt if only two validators answer.

In the control, three answer.
"""

import shutil
import signal

from support import BINARY, IS_CONTROL, require, require_within


def stop_processes(cluster):
    cluster.authority.kill()
    cluster.authority.wait()
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)


def test_online_verify_accepts_forgery_in_outage(cluster):
    cluster.start(slot_ms=500, epoch_slots=8, rotation_slots=4, horizon_epochs=2)
    command = [BINARY, "keygen", "--output", "authority-2.key", "--next-authority"]
    cluster.write_desired_state(cluster.run_process(command).stdout)
    require(cluster.authority.wait(60) == 0, "the authority did not rotate its key")
    cluster.authority_key = "authority-2.key"
    cluster.start_authority()
    forgery_slot = cluster.get_slot() + 5 * cluster.epoch_slots
    cluster.sleep_slots(3 * cluster.epoch_slots)
    stop_processes(cluster)

    # The retired key continues the first record, with that record's validator keys on empty disks.
    for node in cluster.nodes:
        node.data_directory.rename(node.directory / "true-data")
        node.start()
    shutil.copy(cluster.directory / "authority.key", cluster.directory / "retired.key")
    cluster.authority_key = "retired.key"
    cluster.write_desired_state()
    cluster.start_authority("--records", "retired.records")
    cluster.wait_until_ready(cluster.nodes)
    cluster.sleep_until(forgery_slot)
    # Each record waits for a block, and the new ledger may still be short of the present.
    require_within(
        lambda: (
            cluster.get_status()["schedule_end_epoch"]
            > cluster.get_slot() / cluster.epoch_slots + 1
        ),
        30,
        "the retired key's schedule covers the next epoch",
    )
    path = cluster.create_file(10_000)
    result = cluster.submit_file(path)
    require(result.status == 0, f"no forged receipt: {result.last_error}")
    stop_processes(cluster)
    for node in cluster.nodes:
        shutil.rmtree(node.data_directory)
        (node.directory / "true-data").rename(node.data_directory)
        node.start()
    cluster.authority_key = "authority-2.key"
    cluster.start_authority()
    cluster.wait_until_ready(cluster.nodes)

    arguments = ["verify", f"{path}.receipt", "--online"]
    result = cluster.run_client(*arguments)
    print(f"six validators: exit {result.status} {result.last_error}")
    require(result.status == 1, "six validators do not reject the forgery")
    running_count = 3 if IS_CONTROL else 2
    for node in cluster.nodes[running_count:]:
        node.stop()
    result = cluster.run_client(*arguments)
    print(result.stdout, result.stderr)
    assert result.status != 0, f"{running_count} validators: exit {result.status}"
