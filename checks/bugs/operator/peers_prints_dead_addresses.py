"""`network peers` prints the former address of a validator that has moved with `public_address`.

Five validators move, and the operator publishes the output of `network peers`. Validator 5, the last
one at an address of network.json, then stops. With --control, nobody moves.
"""

from harness import BASE_PORT, IS_CONTROL, log_message, run_scenario, wait_until


def publish_peers(cluster):
    cluster.create_network()
    cluster.start_network()
    for index, validator in enumerate([] if IS_CONTROL else cluster.validators[:5]):
        validator.stop()
        validator.port = BASE_PORT + 10 + index
        validator.write_config(f'public_address = "127.0.0.1:{validator.port}"')
        validator.start()
        wait_until(
            lambda: cluster.is_reported_complete(index), 30, "`status` reaches the new address"
        )
    cluster.sleep_slots(30)
    peers = cluster.run_json("network", "peers", *cluster.client_arguments)["peers"]
    printed_ports = [int(peer.rsplit(":", 1)[1]) for peer in peers]
    actual_ports = [validator.port for validator in cluster.validators]
    log_message(f"printed ports {printed_ports}, actual ports {actual_ports}")

    cluster.validators[5].stop()
    options = [argument for peer in peers for argument in ("--bootstrap-peer", peer)]
    status = cluster.run_command("status", *cluster.client_arguments, *options)
    summary = (
        f"{len(set(printed_ports) - set(actual_ports))} of {len(peers)} printed peers have a dead "
        f"address; with a quorum up, `status` with them exits with {status.returncode} "
        f"{status.stderr.strip()[:60]}"
    )
    return not set(printed_ports) <= set(actual_ports), summary


run_scenario(publish_peers)
