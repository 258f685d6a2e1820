"""`coreguard_fewest_holders` stays below the recovery threshold on a healthy network, because it counts
a package that never got a receipt. That fires the critical alert `CoreguardDataAtRisk`.

A package is guaranteed while only its guarantors run, and then they crash too. All validators start
again at once. In the control that package is never submitted.
"""

import pytest

from support import IS_CONTROL, require


@pytest.mark.ci
def test_holders_metric_counts_uncertified_package(cluster):
    cluster.start(validator_count=12)
    cluster.submit_file(cluster.create_file(5000)).require_success()
    slot = cluster.get_next_rotation()
    guarantors = cluster.get_guarantors(0, slot)
    cluster.sleep_until(slot)
    for node in cluster.nodes:
        if node not in guarantors:
            node.stop()
    if not IS_CONTROL:
        result = cluster.submit_file(cluster.create_file(5000), "--timeout-secs", 1)
        require(result.status == 1 and "guaranteed" in result.stderr, result.stderr[-300:])
    for node in guarantors:
        node.stop()
    cluster.start_nodes(cluster.nodes)
    cluster.submit_file(cluster.create_file(5000)).require_success()

    cluster.sleep_slots(70)
    status = cluster.get_status_fields("fewest_holders", "incomplete_validators", "first_open_slot")
    require(status["first_open_slot"] > slot + 10, f"the package's slot is still open: {status}")
    counts = [node.get_metric("fewest_holders") for node in cluster.nodes]
    require(any(counts), "no validator has the metric")
    assert set(counts) <= {12, None}, (
        f"coreguard_fewest_holders is {counts}, and status has {status}"
    )
