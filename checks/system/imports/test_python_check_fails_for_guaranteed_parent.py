"""Python withholds the receipt of an importer whose parent is certified seconds later."""

import asyncio

from support.pipelining import start_cluster, submit_pair

PAIR_COUNT = 3


def test_python_check_fails_for_guaranteed_parent(cluster):
    start_cluster(cluster, validator_count=12, uplink_mbit=25)
    results = [asyncio.run(submit_pair(cluster, report_check=True)) for _ in range(PAIR_COUNT)]
    errors = [str(error.cause) for _, _, error in results if error]
    for error in errors:
        print(f"{error[:50]} ... {error[-150:]}")
    assert not errors, f"{len(errors)} of {PAIR_COUNT} importers raised OutcomeUnknownError"
