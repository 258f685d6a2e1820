"""`coreguard_fewest_holders` counts a package that never got a receipt, which raises a critical alert.

An outage leaves one package guaranteed by two validators, and never certified. Later one other
validator refills its disk. Every certified package then has five holders, but the two guarantors
report two, which is below `recovery_threshold`. In the control, that package is never submitted.
"""

from support import IS_CONTROL, operator_steps, require
from support.load import certify_file, certify_files

# The threshold of the alert CoreguardDataAtRisk is (quorum + recovery_threshold) / 2.
MIN_HOLDER_COUNT = 4


def test_refill_makes_holders_metric_count_uncertified_package(cluster):
    cluster.start(slot_ms=1000, rotation_slots=5)
    slot = cluster.get_next_rotation()
    guarantors = cluster.get_guarantors(0, slot)[:2]
    others = [node for node in cluster.nodes if node not in guarantors]
    cluster.sleep_until(slot)
    anchor_slot = certify_file(cluster, 3_000_000).fields["anchor_slot"]
    for node in others:
        node.stop()
    if not IS_CONTROL:
        require(cluster.get_slot() < anchor_slot + 0.8, "the first package took too long")
        result = cluster.submit_file(cluster.create_file(5000), "--timeout-secs", 2)
        require(result.status == 1 and "guaranteed" in result.stderr, result.stderr[-300:])
    cluster.sleep_until(slot + 22)
    cluster.start_nodes(others)
    certify_files(cluster, 4, 3_000_000)
    cluster.sleep_slots(12)

    others[0].write_config("repair_mbit = 1")
    operator_steps.restore_backup(others[0], None)
    counts = []
    for _ in range(25):
        cluster.sleep_slots(1)
        counts.append(guarantors[0].get_metric("fewest_holders"))
    status = cluster.get_status_fields("fewest_holders", "incomplete_validators")
    require(status["incomplete_validators"], "the refill has ended too early")
    assert min(counts) >= MIN_HOLDER_COUNT, f"the metric was {counts}, and status shows {status}"
