"""All six original validators are replaced. Their machines then run on with empty disks.

A new client that has only network.json must find a certified package or fail, and must not give an
empty listing. In the control, the retired validators keep their disks.
"""

import shutil

from support import BASE_PORT, IS_CONTROL, require, send_http_request, wait_until


def test_retired_roster_hides_packages(cluster):
    cluster.start(slot_ms=500, epoch_slots=10, horizon_epochs=2)
    package_hash = cluster.submit_file(cluster.create_file(10_000)).fields["package_hash"]
    cluster.start_gateway(BASE_PORT + 20, "--key", "builder-0.key", "--core", 1)
    status, commitment = send_http_request(BASE_PORT + 20, "/put", b"batch", 30)
    require(status == 200, f"the put returned {status}")
    retired_nodes = [cluster.replace_validator(index) for index in range(6)]
    require(
        wait_until(lambda: len(cluster.get_status()["replaced_may_stop"]) == 6, 220, 1),
        "the handovers did not end",
    )
    peer = cluster.run_client("network", "peers").fields["peers"][0]
    cluster.sleep_slots(20)
    for node in retired_nodes:
        node.stop()
    for node in retired_nodes:
        if not IS_CONTROL:
            shutil.rmtree(node.data_directory)
        node.start()
    cluster.sleep_slots(20)

    listing = cluster.run_client("list", "--core", 0, timeout_secs=30)
    print(f"list: exit {listing.status} {listing.stdout.strip()[:60]} {listing.last_error}")
    fetch = cluster.run_client(
        "fetch", "file", "--package", package_hash, "--output", "output", timeout_secs=30
    )
    print(f"fetch: exit {fetch.status} {fetch.last_error}")
    cluster.start_gateway(BASE_PORT + 21, "--timeout-secs", 10)
    status, body = send_http_request(BASE_PORT + 21, f"/get/0x{commitment.hex()}", timeout_secs=20)
    print(f"gateway get: {status} {body}")
    packages = cluster.run_client("list", "--core", 0, "--bootstrap-peer", peer).fields["packages"]
    print(f"list --bootstrap-peer: {len(packages)} packages")
    is_hidden = (listing.status == 0 and package_hash not in listing.stdout) or status == 404
    assert not is_hidden, (
        f"a new client {'is told that the certified package does not exist' if is_hidden else 'gets no wrong answer'}"
    )
