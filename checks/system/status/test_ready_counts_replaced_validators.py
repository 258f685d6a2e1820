"""Around a replacement, /ready and `connected_validators` count both keys of one index.

In the first epoch of a successor, two other validators of six die, which leaves no quorum. In the
control, nobody is replaced.
"""

import time

from support import IS_CONTROL, SetupError, require_within, send_http_request
from support.load import certify_files


def test_ready_counts_replaced_validators(cluster):
    cluster.create_network(slot_ms=500, epoch_slots=60, rotation_slots=5, horizon_epochs=1)
    if not IS_CONTROL:
        cluster.nodes[5].start()
        cluster.nodes[5] = cluster.create_node()
        cluster.write_desired_state()
    for validator in cluster.nodes:
        validator.start()
    cluster.start_authority()
    require_within(cluster.nodes[0].is_ready, 30, "validator 0 is ready")
    require_within(
        lambda: cluster.get_status()["epoch"] == 2, 90, "the second record is in force", 0.3
    )
    certify_files(cluster, 2)
    for validator in cluster.nodes[1:3]:
        validator.stop()
    time.sleep(6)
    if cluster.publish_file("block", timeout_secs=4).status == 0:
        raise SetupError("a package got a receipt with two validators down")
    status, validator = cluster.get_status("--samples", 0), cluster.nodes[0]
    code, body = send_http_request(validator.port, "/ready")
    summary = f"no receipt, has_quorum={status['has_quorum']}; /ready of validator 0 is {code} {body.strip()!r}, {validator.get_metrics('connected_validators', 'quorum_validators')}"
    assert code != 200, summary
