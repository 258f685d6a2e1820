"""One validator is down during a lottery. RPC's outcome of a delivered ticket must name it, as that
of `tickets` does. In the control, all validators run.
"""

import json

from support import IS_CONTROL, require, send_http_request
from support.lottery import WINDOW_END_SLOT, get_tickets, start_cluster


def test_rpc_omits_missing_validators(cluster):
    start_cluster(cluster)
    sender = cluster.nodes[0]
    if not IS_CONTROL:
        cluster.nodes[3].stop()
    cluster.sleep_until(WINDOW_END_SLOT + 2)
    delivered = [each for each in get_tickets(cluster, sender)["own_tickets"] if "missing" in each]
    require(delivered, "no ticket of validator 0 was delivered")
    attempt, missing = delivered[0]["attempt"], delivered[0]["missing"]
    request = json.dumps({"jsonrpc": "2.0", "id": 1, "method": "coreguard_tickets"})
    _, body = send_http_request(sender.port, "/", request, 5, {"Content-Type": "application/json"})
    own_tickets = json.loads(body)["result"]["own_tickets"]
    [ticket] = [each for each in own_tickets if each["attempt"] == attempt]
    assert not (missing and missing not in ticket.values()), (
        f"missing {missing}; RPC gives {ticket}"
    )
