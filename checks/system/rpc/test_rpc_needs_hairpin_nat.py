"""Validator 0 is behind a NAT that forwards its public port, but not for packets from the inside.
One other validator is down, which the network tolerates.

In the control the NAT also forwards packets from the inside (hairpinning).
"""

import time

from support import BASE_PORT, IS_CONTROL, run_checked

INNER_PORT = BASE_PORT + 50
INSIDE_GROUP_ID = 4242


def configure_nat(public_port):
    drop_rule = "" if IS_CONTROL else f"meta skgid {INSIDE_GROUP_ID} udp dport {public_port} drop;"
    rules = f"""
        table ip router {{
            chain inside {{ type filter hook output priority -300; {drop_rule} }}
            chain forward_port {{
                type nat hook output priority -100;
                udp dport {public_port} dnat to 127.0.0.1:{INNER_PORT}
            }}
        }}"""
    run_checked("nft", "-f", "-", input=rules)


def test_rpc_needs_hairpin_nat(cluster):
    cluster.create_network(rotation_slots=5)
    node = cluster.nodes[0]
    node.write_config(listen_address=f"127.0.0.1:{INNER_PORT}")
    node.command_prefix = ["setpriv", "--regid", INSIDE_GROUP_ID, "--clear-groups"]
    configure_nat(node.port)
    cluster.start_network()
    cluster.nodes[5].stop()
    package = cluster.publish_file("block").fields
    time.sleep(3)
    print(
        "status:",
        cluster.get_status_fields("live_count", "has_quorum"),
        "/ready:",
        node.send_http_request("/ready"),
    )
    replies = [
        each.call_rpc("coreguard_receipt", package["package_hash"], timeout_secs=30)
        for each in cluster.nodes[:2]
    ]
    for each, reply in zip(cluster.nodes, replies, strict=False):
        print(f"validator {each.number}: coreguard_receipt:", reply.get("error", "a receipt"))
    has_receipt = bool(replies[0].get("result"))
    assert has_receipt, f"the validator behind the NAT returned a receipt: {has_receipt}"
