"""A moved authority signs a second record for an epoch, and the validators stay split for good.

1. The authority is killed after it has saved a record, and before it has sent it. `strace` delays
   the return of that rename, only to make the moment of the kill repeatable.
2. It restarts while only validator 0, on its own site, is up, and hands it that record.
3. That site fails and the other five return. The authority is moved with its key and desired state,
   in which the operator has meanwhile authorized a second builder.
4. Validator 0 returns.

Only one authority process runs at any time. In the control, the records file is moved too.
"""

import os
import signal
from pathlib import Path

from support import BINARY, IS_CONTROL, require_within

RENAMES = "rename,renameat,renameat2"


def get_end_slot(validator):
    metrics = validator.get_metrics("slot", "schedule_remaining_seconds")
    return metrics["slot"] + 2 * metrics["schedule_remaining_seconds"]


def test_authority_signs_two_records(cluster):
    cluster.create_network(slot_ms=500, epoch_slots=40, rotation_slots=5, horizon_epochs=1)
    for validator in cluster.nodes:
        validator.start()
    cluster.wait_until_ready(cluster.nodes)
    records_path, (first, *others) = cluster.directory / "authority.key.records", cluster.nodes
    strace = ["strace", "-f", "-o", os.devnull, "-e", f"trace={RENAMES}"]
    strace += ["-e", f"inject={RENAMES}:delay_exit=2000000"]
    tracer = cluster.spawn_process(
        [*strace, BINARY, *cluster.get_authority_arguments()], cluster.directory / "authority.log"
    )
    try:
        require_within(records_path.exists, 40, "the record of epoch 2 is saved")
    finally:
        for pid in Path(f"/proc/{tracer.pid}/task/{tracer.pid}/children").read_text().split():
            os.kill(int(pid), signal.SIGKILL)
    tracer.wait(10)

    for validator in others:
        validator.stop()
    cluster.run_command(*cluster.get_authority_arguments(), "--once")
    print(f"the schedule of validator 0 ends near slot {get_end_slot(first)}")
    first.stop()
    for validator in others:
        validator.start()
    require_within(lambda: all(each.is_ready() for each in others), 30, "five validators are ready")

    if not IS_CONTROL:
        records_path.unlink()
    entry = cluster.run_process([BINARY, "keygen", "--output", "second.key", "--cores", 0]).stdout
    with open(cluster.directory / "desired-state.toml", "a") as state_file:
        state_file.write(entry)
    cluster.start_authority()
    require_within(
        lambda: get_end_slot(others[0]) > 100, 30, "the moved authority has signed epoch 2"
    )
    first.start()
    require_within(lambda: cluster.get_status()["epoch"] == 2, 60, "epoch 2 has begun", 0.3)
    cluster.wait_until_ready(cluster.nodes)
    for line in (cluster.directory / "authority.log").read_text().splitlines():
        print(f"authority: {line}")

    rollup_counts = [len(cluster.get_status("--samples", 0)["rollups"]) for _ in range(40)]
    print(f"authorizations in force, in 40 runs of `status`: {rollup_counts}")
    (cluster.directory / "block").write_text("block")
    submit = cluster.run_client(
        "submit",
        "--key",
        "builder-0.key",
        "--core",
        0,
        "--file",
        "block",
        "--receipt",
        "block.receipt",
    )
    cluster.sleep_slots(80)
    verifications = [
        cluster.run_client("verify", "--online", "block.receipt")
        for _ in range(40 if submit.status == 0 else 0)
    ]
    errors = [each.stderr.strip() for each in verifications if each.status != 0]
    summary = f"`status` shows {len(set(rollup_counts))} version(s) of epoch 2; two epochs later, `verify --online` rejects one receipt in {len(errors)} of {len(verifications)} runs {errors[:1]}"
    assert len(set(rollup_counts)) <= 1 and not errors, summary
