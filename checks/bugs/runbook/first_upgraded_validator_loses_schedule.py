"""One validator of a network of e1ce96c is upgraded, and the others follow more than a horizon
later. It must store the authority's new records meanwhile, so that receipts continue while the next
validator restarts. With --control it is upgraded to 5c6e8ca."""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import IS_CONTROL, require, run_script, send_http_request
from upgrade.releases import select_release, upgrade_node


def run_scenario(cluster):
    select_release("e1ce96c")
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    first_node, second_node = cluster.nodes[:2]
    if IS_CONTROL:
        first_node.stop(signal.SIGTERM)
        select_release("5c6e8ca")
        first_node.start()
        select_release("e1ce96c")
    else:
        upgrade_node(first_node)
    cluster.wait_until_ready([first_node])
    cluster.sleep_slots(90)
    require(second_node.is_ready(), "a validator of e1ce96c is not ready")
    readiness = send_http_request(first_node.port, "/ready")
    second_node.stop(signal.SIGTERM)
    result = cluster.submit_file(cluster.create_file(100), "--timeout-secs", 10)
    return readiness[0] != 200 or result.status != 0, (
        f"/ready of the upgraded validator is {readiness}, and with the next validator stopped, "
        f"submit exits with {result.status}"
    )


run_script(run_scenario)
