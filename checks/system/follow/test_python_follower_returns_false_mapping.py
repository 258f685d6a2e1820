"""Python's follower returns a `publish` package twice, once with a provably false mapping."""

import asyncio

from support import IS_CONTROL, require
from support.colluders import run_colluders, save_receipt, sign_importer, submit_parent
from support.followed_reports import follow_with_cli, follow_with_python


def test_python_follower_returns_false_mapping(cluster):
    cluster.start(validator_count=9)
    parent_hash, parent_data = submit_parent(cluster)
    with run_colluders(cluster) as (mocks, slot, run_coroutine):
        imports = [parent_data] if IS_CONTROL else [parent_data, b"false parent"]
        guarantees = [sign_importer(mocks, slot, parent_hash, data) for data in imports]
        for guarantee in guarantees:
            run_coroutine(mocks.distribute_guarantee(guarantee))
            cluster.sleep_slots(3)
        run_coroutine(save_receipt(cluster, guarantees[0]))
    cluster.start_nodes(mocks.nodes)
    expected = [guarantees[0].report.hash]
    require(
        follow_with_cli(cluster, slot) == expected, "`follow` did not return the correct report"
    )
    hashes, error = asyncio.run(follow_with_python(cluster, slot))
    false_count = len(set(hashes) - set(expected))
    assert hashes == expected, f"Python returned {len(hashes)} reports: {false_count=}, {error=}"
