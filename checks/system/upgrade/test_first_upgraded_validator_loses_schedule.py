"""One validator of a network of 7ca1b54f is upgraded, and the others follow more than a horizon
later. It must store the authority's new records meanwhile, so that receipts continue while the
next validator restarts. In the control it only restarts.
"""

import signal

from support import IS_CONTROL, get_release_binary, require, send_http_request
from support.releases import upgrade_node


def test_first_upgraded_validator_loses_schedule(cluster):
    cluster.binary = get_release_binary("7ca1b54f")
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    first_node, second_node = cluster.nodes[:2]
    if IS_CONTROL:
        first_node.stop(signal.SIGTERM)
        first_node.start()
    else:
        upgrade_node(first_node)
    cluster.wait_until_ready([first_node])
    cluster.sleep_slots(90)
    require(second_node.is_ready(), "a validator of 7ca1b54f is not ready")
    readiness = send_http_request(first_node.port, "/ready")
    second_node.stop(signal.SIGTERM)
    result = cluster.submit_file(cluster.create_file(100), "--timeout-secs", 10)
    assert readiness[0] == 200 and result.status == 0, (
        f"/ready of the upgraded validator is {readiness}, and with the next validator stopped, submit exits with {result.status}"
    )
