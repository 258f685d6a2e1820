"""A validator of an IPv6 network moves, and announces a DNS name that has only an AAAA record.

With `is_dual_stack` the name also has an A record, and the validator has an IPv6 listen_address. In
the control it announces the same IPv6 address as a literal.
"""

import signal

import pytest

from support import BASE_PORT, IS_CONTROL, wait_until
from support.name_server import NameServer, set_name_servers

NEW_PORT = BASE_PORT + 50


def use_ipv6(nodes):
    for node in nodes:
        node.address = f"[::1]:{node.port}"
        node.write_config(listen_address="")


@pytest.mark.parametrize("is_dual_stack", [False, True])
def test_dns_name_isolates_ipv6_validator(cluster, is_dual_stack):
    cluster.create_network(rotation_slots=5, prepare_nodes=use_ipv6)
    NameServer("127.0.0.53", {"moved.test": ["::1", "127.0.0.1"] if is_dual_stack else ["::1"]})
    set_name_servers(cluster, "127.0.0.53")
    cluster.start_network()
    node = cluster.nodes[0]
    node.stop(signal.SIGTERM)
    address = f"{'[::1]' if IS_CONTROL else 'moved.test'}:{NEW_PORT}"
    node.write_config(f'public_address = "{address}"', f"[::1]:{NEW_PORT}" if is_dual_stack else "")
    node.start()

    def is_reachable():
        return node.is_ready() and cluster.get_status()["live_count"] == 6

    has_moved = bool(wait_until(is_reachable, 40, interval_secs=1))
    print(*node.read_log().splitlines()[-3:], sep="\n")
    status = cluster.get_status_fields("live_count", "unreachable_validators")
    assert has_moved, f"{status}; its /ready: {node.send_http_request('/ready')}"
