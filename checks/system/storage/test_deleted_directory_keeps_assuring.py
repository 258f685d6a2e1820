"""The data directories of four running validators are deleted. A package is submitted 20 s later,
and then all validators restart. If that package got a receipt, it must be readable.

In the control nothing is deleted.
"""

import shutil
import signal
import time

from support import IS_CONTROL


def test_deleted_directory_keeps_assuring(cluster):
    cluster.start(rotation_slots=5)
    cluster.publish_file("first").require_success()
    # By then, each state file that is written periodically is open.
    cluster.sleep_until(45)
    if not IS_CONTROL:
        for node in cluster.nodes[:4]:
            shutil.rmtree(node.data_directory)
    time.sleep(20)
    print("/ready:", [node.send_http_request("/ready")[0] for node in cluster.nodes])
    print(
        cluster.get_status_fields(
            "failing_disk_validators", "incomplete_validators", "fewest_holders"
        )
    )
    if cluster.publish_file("block", timeout_secs=15).status != 0:
        print("no receipt was given")
        return
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
    cluster.start_nodes(cluster.nodes, lambda node: node.send_http_request("/health")[0] == 200)
    is_exact, result = cluster.fetch_file("block", timeout_secs=160)
    outcome = "it is readable" if is_exact else result.last_error
    assert is_exact, f"the package got a receipt; after the restart: {outcome}"
