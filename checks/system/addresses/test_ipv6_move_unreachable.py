"""The validators of a network that was created on IPv4 move to IPv6, one at a time.

Each listens on both IP versions, and announces its new address with `public_address`. A client with
a current `--bootstrap-peer` must reach them. In the control, they announce 127.0.0.2.
"""

import signal

from support import IS_CONTROL

NEW_HOST = "127.0.0.2" if IS_CONTROL else "[::1]"
# A new port keeps the wildcard socket from answering at the old address.
PORT_OFFSET = 20


def test_ipv6_move_unreachable(cluster):
    cluster.start()
    path = cluster.create_file(100_000)
    cluster.submit_file(path).require_success()
    peers = cluster.run_client("network", "peers").fields["peers"]
    peers = [
        f"{peer.split('@')[0]}@{NEW_HOST}:{int(peer.split(':')[-1]) + PORT_OFFSET}"
        for peer in peers
    ]
    cluster.authority.kill()
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
        node.address = f"[::]:{node.port + PORT_OFFSET}"
        node.write_config(f'public_address = "{NEW_HOST}:{node.port + PORT_OFFSET}"')
        node.address = f"{NEW_HOST}:{node.port + PORT_OFFSET}"
        cluster.start_nodes([node])
    cluster.write_desired_state()
    cluster.sleep_slots(5)
    print(f"all six validators are ready on {NEW_HOST}")

    options, failures = [f"--bootstrap-peer={peer}" for peer in peers], []
    for name, result in [
        ("status", cluster.run_client("status", *options)),
        (
            "fetch",
            cluster.run_client(
                "fetch",
                "file",
                "--receipt",
                f"{path}.receipt",
                "--output",
                "output",
                *options,
                timeout_secs=40,
            ),
        ),
        ("submit", cluster.submit_file(cluster.create_file(1000), "--timeout-secs", 20, *options)),
        (
            "authority",
            cluster.run_client(
                "network",
                "authority",
                "--once",
                *cluster.get_plan_arguments(),
                *options,
                timeout_secs=20,
            ),
        ),
    ]:
        print(f"{name}: exit {result.status} {result.last_error}")
        failures += [name] * (result.status != 0)
    assert not failures, f"commands that fail on a healthy network at {NEW_HOST}: {failures}"
