"""The disk of one of six validators is full during a ticket lottery.

Tickets that the other five have pooled should not be reported as failed. In the control, the disk
has room.
"""

import subprocess
from contextlib import suppress

from support import IS_CONTROL, require

EPOCH_SLOTS = 60


def mount_tmpfs(nodes):
    nodes[0].data_directory.mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", nodes[0].data_directory], check=True
    )


def test_full_disk_fails_tickets(cluster):
    cluster.start(
        slot_ms=500, epoch_slots=EPOCH_SLOTS, tickets_per_validator=2, prepare_nodes=mount_tmpfs
    )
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
        print(f"validator {index}:", {name: fields[name] for name in fields if name != "lowest"})
    require(len(outcomes) == 10, f"{len(outcomes)} tickets, expected 10")
    failed_count = sum("Failed" in outcome or "failed" in outcome for outcome in outcomes)
    assert not failed_count, (
        f"{failed_count} of the 10 tickets of the five healthy validators are reported as failed"
    )
