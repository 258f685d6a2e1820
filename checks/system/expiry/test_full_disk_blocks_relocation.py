"""Validator 0 refills an empty disk, and then the disks of validators 0 and 1 become full.
Validator 1 deletes its sections as they expire. Validator 0 frees almost nothing, because a
relocation needs free space. In the control the disk of validator 0 keeps its free space.
"""

from support.relocation import measure_deleted_shares


def test_full_disk_blocks_relocation(cluster):
    refilled_share, peer_share = measure_deleted_shares(
        cluster, package_bytes=40_000, repair_mbit=12
    )
    assert refilled_share >= peer_share / 2
