"""Two guarantors sign a second report with a false mapping for five consecutive packages of a
chain. Reads of the last one by its hash must succeed. In the control the chain has four.
"""

from support import IS_CONTROL
from support.colluders import (
    DATA,
    list_failed_reads,
    run_colluders,
    save_receipt,
    sign_importer,
    submit_parent,
)

DISPUTE_COUNT = 4 if IS_CONTROL else 5


def test_five_disputes_disable_python_read(cluster):
    cluster.start(validator_count=9)
    parent_hash, parent_data = submit_parent(cluster)
    with run_colluders(cluster) as (mocks, slot, run_coroutine):
        for _ in range(DISPUTE_COUNT):
            correct = sign_importer(mocks, slot, parent_hash, parent_data)
            for guarantee in [correct, sign_importer(mocks, slot, parent_hash, b"false parent")]:
                run_coroutine(mocks.distribute_guarantee(guarantee))
            parent_hash, parent_data = correct.report.package_hash, DATA
        cluster.sleep_slots(3)
        run_coroutine(save_receipt(cluster, correct))
    cluster.start_nodes(mocks.nodes)
    failures = list_failed_reads(cluster, correct.report)
    assert not failures, f"reads that fail after {DISPUTE_COUNT} disputed packages: {failures}"
