"""Every validator gets a new IP address at once, as when a network is restored on new machines.

Each has `public_address` and the new addresses of all others as `bootstrap_peers`, and the desired
state is corrected. They must form a quorum again. In the control, one keeps its address.
"""

import json
import signal

from support import IS_CONTROL, send_http_request, wait_until


def test_all_addresses_change(cluster):
    cluster.start()
    path = cluster.create_file(100_000)
    cluster.submit_file(path).require_success()
    peer_ids = [
        peer.split("@")[0] for peer in cluster.run_client("network", "peers").fields["peers"]
    ]
    cluster.authority.kill()
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
    for node in cluster.nodes[IS_CONTROL:]:
        node.address = f"127.0.0.2:{node.port}"
    peers = [
        f"{peer_id}@{node.address}" for peer_id, node in zip(peer_ids, cluster.nodes, strict=False)
    ]
    for node in cluster.nodes:
        other_peers = [peer for peer in peers if not peer.endswith(node.address)]
        node.write_config(
            f'public_address = "{node.address}"\nbootstrap_peers = {json.dumps(other_peers)}'
        )
        node.start()
    options = [f"--bootstrap-peer={peer}" for peer in peers]
    cluster.write_desired_state()
    cluster.start_authority(*options)

    wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 90, 1)
    print("/ready:", send_http_request(cluster.nodes[1].port, "/ready"))
    status = cluster.run_client("status", *options)
    print(
        "status:",
        status.last_error
        or {name: status.fields[name] for name in ("live_count", "syncing_validators")},
    )
    fetch = cluster.run_client(
        "fetch",
        "file",
        "--receipt",
        f"{path}.receipt",
        "--output",
        "output",
        *options,
        timeout_secs=40,
    )
    print(f"fetch: exit {fetch.status} {fetch.last_error}")
    submit = cluster.submit_file(cluster.create_file(1000), "--timeout-secs", 30, *options)
    print(f"submit: exit {submit.status} {submit.last_error}")
    ready_count = sum(node.is_ready() for node in cluster.nodes)
    assert submit.status == 0, (
        f"{ready_count} of 6 validators are ready, and submit exits with {submit.status}"
    )
