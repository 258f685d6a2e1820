"""A second report with a false mapping disables Python's read of a `publish` package by its hash."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from colluders import list_failed_reads, run_colluders, save_receipt, sign_importer, submit_parent
from harness import IS_CONTROL, run_script


def run_scenario(cluster):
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
    cluster.run_client("audit", "--receipt", "correct.receipt").fields
    failures = list_failed_reads(cluster, guarantees[0].report)
    return failures, f"reads that fail for a package with one parent: {failures}"


run_script(run_scenario)
