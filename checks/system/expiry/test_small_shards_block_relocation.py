"""As `test_full_disk_blocks_relocation`, with shards that contain no whole 4 KiB block. The
refilled validator 0 frees almost nothing of its full disk, while validator 1 does. In the
control the disk of validator 0 keeps its free space.
"""

from support.relocation import measure_deleted_shares


def test_small_shards_block_relocation(cluster):
    refilled_share, peer_share = measure_deleted_shares(cluster, package_bytes=3_000, repair_mbit=4)
    assert refilled_share >= peer_share / 2
