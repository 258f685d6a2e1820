"""`follow --audit` gives no verdict on a valid importer whose parent is certified seconds later."""

import asyncio

from support import require, wait_until
from support.pipelining import FOLLOW_COMMAND, read_packages, start_cluster, submit_pair

PAIR_COUNT = 3


def test_importer_of_guaranteed_parent_unaudited(cluster):
    start_cluster(cluster, validator_count=12, uplink_mbit=25)
    output_path = cluster.directory / "follow.log"
    cluster.spawn_process([*FOLLOW_COMMAND, "--audit"], output_path)
    for _ in range(PAIR_COUNT):
        error = asyncio.run(submit_pair(cluster))[2]
        require(not error, f"an importer has no receipt: {error}")
    is_complete = wait_until(lambda: len(read_packages(output_path)) == 2 * PAIR_COUNT, 60)
    require(is_complete, "the follower did not return every package")
    hashes = [each["package_hash"] for each in read_packages(output_path) if not each["is_valid"]]
    for package_hash in hashes:
        is_valid = cluster.run_client("audit", "--package", package_hash).fields["is_valid"]
        require(is_valid, f"package {package_hash} is not valid")
    assert not hashes, (
        f"{len(hashes)} of {PAIR_COUNT} valid importers were printed without a verdict"
    )
