"""OPS-7: with one full disk, step 2 of the rolling upgrade passes, and a restart batch stops receipts.

Validator 0 has its data directory on a tmpfs, which is filled. It requires a mount namespace.
Step 2 is read from COREGUARD_SOURCE/docs/operator-guide.md. With --control the tmpfs is not filled.
"""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

from harness import IS_CONTROL, Cluster, enter_namespaces, run_test


def list_checked_fields():
    guide = Path(os.environ["COREGUARD_SOURCE"], "docs/operator-guide.md").read_text()
    return re.findall(r"`(\w+_validators)`", guide.split("## Rolling upgrade")[1].split("\n## ")[0])


def test_upgrade():
    with Cluster() as cluster:
        directory = cluster.nodes[0].data_directory
        directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", directory], check=True)
        cluster.exit_stack.callback(subprocess.run, ["umount", "--lazy", directory])
        cluster.start()
        if not IS_CONTROL:
            with contextlib.suppress(OSError):
                (directory / "filler").write_bytes(bytes(65 << 20))
        cluster.submit_file("first", byte_count=2_000_000).parse_json()
        status = cluster.run_client("status", "--groups").parse_json()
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
            (batch for batch in status.get("restart_batches") or [] if batch and 0 not in batch),
            None,
        )
        if any(status[name] for name in fields) or not batch:
            return False, "the procedure forbids the restart"
        for index in batch:
            cluster.nodes[index].stop(signal.SIGTERM)
        result = cluster.submit_file("block", byte_count=2_000_000, timeout_secs=12)
        print("submit:", result.get_last_line()[:300])
        return (
            result.exit_code != 0,
            f"with batch {batch} stopped, submit exits with {result.exit_code}",
        )


enter_namespaces("--mount")
run_test(test_upgrade)
