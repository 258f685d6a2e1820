"""`coreguard_guarantors` without a slot must name the current guarantors or fail, also on a
validator whose clock is an hour ahead. In the control the clock is correct.
"""

import json

from support import IS_CONTROL, send_http_request


def fetch_guarantor_indices(node):
    """Returns None after an error reply."""
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": "coreguard_guarantors", "params": [0]})
    reply = send_http_request(node.port, "/", body, headers={"Content-Type": "application/json"})[1]
    return sorted(each["index"] for each in json.loads(reply).get("result", [])) or None


def test_rpc_guarantors_follow_fast_clock(cluster):
    cluster.start(slot_ms=500, rotation_slots=5, has_fake_clocks=True)
    cluster.nodes[0].set_clock_offset(0 if IS_CONTROL else 3_600)
    cluster.sleep_slots(12)
    wrong_count = 0
    for _ in range(6):
        cluster.sleep_until(cluster.get_next_rotation() + 2)
        actual, expected = map(fetch_guarantor_indices, cluster.nodes[:2])
        print(f"validator 0 names {actual}, and validator 1 names {expected}")
        wrong_count += actual not in (expected, None)
    assert not wrong_count, (
        f"{wrong_count} of 6 replies name other guarantors than the current ones"
    )
