"""Two of six validators are cut off from the other four, and the operator reaches all six. No
package gets a receipt, so `status` must not give `has_quorum: true`. In the control nothing is
cut.
"""

from support import IS_CONTROL, require, send_http_request, wait_until
from support.lottery import start_partition


def test_status_has_quorum_in_partition(cluster):
    cluster.start()
    require(cluster.submit_file(cluster.create_file(100)).status == 0, "the submission failed")
    if not IS_CONTROL:
        start_partition(cluster.nodes[:2], cluster.nodes[2:])
    cluster.sleep_slots(10)
    result = cluster.submit_file(cluster.create_file(100), "--timeout-secs", 10)
    has_receipt = result.status == 0
    wait_until(lambda: cluster.get_status()["has_quorum"] == has_receipt, 40, interval_secs=2)
    fields = cluster.get_status()
    print({name: value for name, value in fields.items() if name.endswith("_validators")})
    for node in cluster.nodes:
        print(f"/ready of validator {node.number}: {send_http_request(node.port, '/ready')}")
    assert not (fields["has_quorum"] and not has_receipt), (
        f"submit exits with {result.status}, has_quorum is {fields['has_quorum']}, and assuring_count is {fields['assuring_count']}"
    )
