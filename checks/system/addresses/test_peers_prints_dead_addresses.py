"""`network peers` prints the former address of a validator that has moved with `public_address`.

Five validators move, and the operator publishes the output of `network peers`. Validator 5, the
last one at an address of network.json, then stops. In the control, nobody moves.
"""

import signal

from support import BASE_PORT, IS_CONTROL, require_within


def test_peers_prints_dead_addresses(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    for index, validator in enumerate([] if IS_CONTROL else cluster.nodes[:5]):
        validator.move_to_port(BASE_PORT + 10 + index)
        require_within(
            lambda: cluster.is_reported_complete(index), 30, "`status` reaches the new address"
        )
    cluster.sleep_slots(30)
    peers = cluster.run_client("network", "peers").fields["peers"]
    printed_ports = [int(peer.rsplit(":", 1)[1]) for peer in peers]
    actual_ports = [validator.port for validator in cluster.nodes]
    print(f"printed ports {printed_ports}, actual ports {actual_ports}")

    cluster.nodes[5].stop(signal.SIGTERM)
    options = [argument for peer in peers for argument in ("--bootstrap-peer", peer)]
    status = cluster.run_client("status", *options)
    summary = f"{len(set(printed_ports) - set(actual_ports))} of {len(peers)} printed peers have a dead address; with a quorum up, `status` with them exits with {status.status} {status.stderr.strip()[:60]}"
    assert not set(printed_ports) - set(actual_ports), summary
