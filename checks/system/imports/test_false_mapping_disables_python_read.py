"""A second report with a false mapping disables Python's read of a `publish` package by its hash."""

import pytest

from support import IS_CONTROL
from support.colluders import (
    list_failed_reads,
    run_colluders,
    save_receipt,
    sign_importer,
    submit_parent,
)


@pytest.mark.ci
def test_false_mapping_disables_python_read(cluster):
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
    cluster.run_client("audit", "--receipt", "correct.receipt").require_success()
    failures = list_failed_reads(cluster, guarantees[0].report)
    assert not failures, f"reads that fail for a package with one parent: {failures}"
