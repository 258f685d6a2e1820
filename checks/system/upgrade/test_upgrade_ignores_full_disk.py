"""With one full disk, step 2 of the rolling upgrade passes, and a restart batch stops receipts.

Validator 0 has its data directory on a tmpfs, which is filled. Step 2 is read from
docs/operator-guide.md. In the control the tmpfs is not filled.
"""

import contextlib
import re
import signal
import subprocess

from support import IS_CONTROL, REPOSITORY


def list_checked_fields():
    guide = (REPOSITORY / "docs/operator-guide.md").read_text()
    return re.findall(r"`(\w+_validators)`", guide.split("## Rolling upgrade")[1].split("\n## ")[0])


def test_upgrade_ignores_full_disk(cluster):
    cluster.create_network(slot_ms=500, rotation_slots=6)
    directory = cluster.nodes[0].data_directory
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", directory], check=True)
    cluster.start_network()
    if not IS_CONTROL:
        with contextlib.suppress(OSError):
            (directory / "filler").write_bytes(bytes(65 << 20))
    cluster.publish_file("first", byte_count=2_000_000).require_success()
    status = cluster.run_client("status", "--groups").fields
    fields = list_checked_fields()
    print(
        {
            name: status.get(name)
            for name in [
                *fields,
                "failing_disk_validators",
                "live_count",
                "quorum",
                "restart_batches",
            ]
        }
    )
    batch = next(
        (batch for batch in status.get("restart_batches") or [] if batch and 0 not in batch), None
    )
    if any(status[name] for name in fields) or not batch:
        print("the procedure forbids the restart")
        return
    for index in batch:
        cluster.nodes[index].stop(signal.SIGTERM)
    result = cluster.publish_file("block", byte_count=2_000_000, timeout_secs=12)
    print("submit:", result.last_error[:300])
    assert result.status == 0, f"with batch {batch} stopped, submit exits with {result.status}"
