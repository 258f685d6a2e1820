"""Two of six validators have moved and announce DNS names. The first of two name servers then stops
answering, so that each lookup succeeds after the resolver's default timeout of 5 s.

In the control both name servers answer.
"""

import signal
import socket
import time

from support import BASE_PORT, IS_CONTROL
from support.name_server import NameServer, set_name_servers


def test_slow_dns_hides_validators(cluster):
    cluster.create_network(rotation_slots=5)
    records = {"moved.test": ["127.0.0.1"]}
    primary, _ = NameServer("127.0.0.53", records), NameServer("127.0.0.54", records)
    set_name_servers(cluster, "127.0.0.53", "127.0.0.54")
    cluster.start_network()
    for node in cluster.nodes[:2]:
        node.stop(signal.SIGTERM)
        address = f"moved.test:{BASE_PORT + 50 + node.number}"
        node.write_config(f'public_address = "{address}"', listen_address="")
        cluster.start_nodes([node])
    time.sleep(6)
    package = cluster.publish_file("block").fields

    primary.is_silent = not IS_CONTROL
    start_time = time.monotonic()
    address = socket.gethostbyname("moved.test")
    print(f"moved.test resolves to {address} in {time.monotonic() - start_time:.1f} s")
    print("/ready:", [node.send_http_request("/ready")[0] for node in cluster.nodes])
    print(
        "status:", cluster.get_status_fields("live_count", "has_quorum", "unreachable_validators")
    )
    result = cluster.run_client("follow", "--core", 0, "--from-slot", 0, timeout_secs=60)
    is_returned = package["package_hash"] in result.stdout
    print("follow:", result.last_error)
    assert is_returned, f"follow returned the certified package within 60 s: {is_returned}"
