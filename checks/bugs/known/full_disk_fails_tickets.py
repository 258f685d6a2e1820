"""The disk of one of six validators is full during a ticket lottery.

Tickets that the other five have pooled should not be reported as failed. With --control, the disk
has room. It needs root, for a tmpfs in a private mount namespace.
"""

import ctypes
import subprocess
from contextlib import suppress

from harness import IS_CONTROL, require, run_script

CLONE_NEWNS = 0x0002_0000
EPOCH_SLOTS = 60


def mount_tmpfs(nodes):
    require(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    nodes[0].data_directory.mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", nodes[0].data_directory], check=True
    )


def run_scenario(cluster):
    cluster.start(
        slot_ms=500, epoch_slots=EPOCH_SLOTS, tickets_per_validator=2, prepare_nodes=mount_tmpfs
    )
    try:
        cluster.sleep_until(EPOCH_SLOTS - 10)
        with suppress(OSError):
            (cluster.nodes[0].data_directory / "filler").write_bytes(
                bytes(0 if IS_CONTROL else 65 << 20)
            )
        cluster.sleep_until(EPOCH_SLOTS * 1.6)
        outcomes = []
        for index, node in list(enumerate(cluster.nodes))[1:]:
            fields = cluster.run_client("tickets", "--key", node.key_path).fields
            outcomes += [str(each) for each in fields["own_tickets"]]
            print(
                f"validator {index}:", {name: fields[name] for name in fields if name != "lowest"}
            )
    finally:
        subprocess.run(["umount", "--lazy", cluster.nodes[0].data_directory])
    require(len(outcomes) == 10, f"{len(outcomes)} tickets, expected 10")
    failed_count = sum("Failed" in outcome or "failed" in outcome for outcome in outcomes)
    return (
        failed_count,
        f"{failed_count} of the 10 tickets of the five healthy validators are reported as failed",
    )


run_script(run_scenario)
