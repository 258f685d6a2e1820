"""With a third of the scheduled keys left, the survivors refuse every new schedule record.

A third or two thirds of the keys are lost, and the operator follows "Recover from lost keys" in the
operator guide. Receipts, reads and the final order must then work.
"""

import re
import time

import pytest

from support import require, wait_until
from support.split_records import stop_authority


def run_recovery(cluster):
    return cluster.run_client("network", "recover", *cluster.get_plan_arguments(), timeout_secs=240)


@pytest.mark.parametrize(("validator_count", "lost_count"), [(6, 2), (6, 4), (18, 6)])
def test_lost_keys_recovery_refused(cluster, validator_count, lost_count):
    cluster.start(validator_count=validator_count, slot_ms=500, epoch_slots=10, horizon_epochs=2)
    old_path, new_path = cluster.create_file(10_000), cluster.create_file(10_000)
    require(cluster.submit_file(old_path).fields, "no receipt")
    cluster.sleep_slots(10)
    stop_authority(cluster)
    result = run_recovery(cluster)
    assert result.status == 1 and "needs no recovery" in result.last_error, result.last_error

    for node in cluster.nodes[:lost_count]:
        node.stop()
    for index in range(lost_count):
        cluster.replace_validator(
            index, f'lost_predecessor = "{cluster.nodes[index].keys["ed25519"]}"'
        )
    require(wait_until(lambda: all(node.is_listening() for node in cluster.nodes), 30), "no start")
    result = run_recovery(cluster)
    if match := re.search(r"again in (\d+) s", result.stderr):
        time.sleep(int(match[1]))
        result = run_recovery(cluster)
    assert result.status == 0, result.last_error
    cluster.start_authority()

    def has_recovered():
        status = cluster.get_status("--samples", 0)
        return status["assuring_count"] == validator_count and not status["has_schedule_ended"]

    assert wait_until(has_recovered, 90, 1), cluster.get_status("--samples", 0)
    result = cluster.submit_file(new_path, "--timeout-secs", 30)
    assert result.status == 0, result.last_error
    for path in (old_path, new_path):
        is_equal, result = cluster.fetch_file(path.name)
        assert is_equal, result.last_error
        result = cluster.run_client(
            "proof", "--receipt", f"{path}.receipt", "--output", f"{path}.proof"
        )
        assert result.status == 0, result.last_error
