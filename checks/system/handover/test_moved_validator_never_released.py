"""A validator that announces `public_address` and is then replaced stays in `replaced_unreachable`.

It runs, and its successor copies its shards. In the control, it does not move before its
replacement.
"""

from support import BASE_PORT, IS_CONTROL, require_within, send_http_request, wait_until
from support.load import run_load

FIELD_NAMES = ("replaced_still_needed", "replaced_may_stop", "replaced_unreachable")


def test_moved_validator_never_released(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    predecessor, successor = cluster.nodes[5], cluster.create_node()

    def get_fields():
        return {name: value for name, value in cluster.get_status().items() if name in FIELD_NAMES}

    with run_load(cluster):
        if not IS_CONTROL:
            predecessor.move_to_port(BASE_PORT + 9)
            require_within(
                lambda: cluster.is_reported_complete(5), 30, "`status` reaches the new address"
            )
            print("`status` reaches validator 5 at its announced address")
        cluster.nodes[5] = successor
        cluster.write_desired_state()
        successor.start()
        require_within(lambda: any(get_fields().values()), 60, "the replacement is in force")
        require_within(lambda: cluster.is_reported_complete(5), 30, "the successor is complete")
        may_stop = wait_until(lambda: get_fields()["replaced_may_stop"], 40)
    health_code = send_http_request(predecessor.port, "/health")[0]
    assert may_stop, f"the predecessor's /health is {health_code}; {get_fields()}"
