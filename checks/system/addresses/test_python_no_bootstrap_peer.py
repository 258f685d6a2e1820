"""The Python client must be able to read after all validators of `network.json` have left.

All six validators move to new addresses, one at a time, as "Move a validator" describes. Replacing
them has the same result, but takes longer. A client then needs a bootstrap peer. In the control,
one validator keeps its address.
"""

import asyncio

from coreguard import Client, CoreguardError, Network, build_package, load_key

from support import BASE_PORT, IS_CONTROL, require


async def run_scenario(cluster):
    network, key = Network.load(cluster.network_path), load_key(cluster.directory / "builder-0.key")
    package = build_package(network, key, 0, b"block 1")
    async with Client(network) as client:
        await client.submit_package(package)
    peers = cluster.run_client("network", "peers").fields["peers"]
    [peer_id] = [each.split("@")[0] for each in peers if each.endswith(f":{BASE_PORT}")]
    peer = f"{peer_id}@127.0.0.1:{BASE_PORT + 10}"
    for node in cluster.nodes[: 5 if IS_CONTROL else 6]:
        node.move_to_port(node.port + 10)
        node.address = f"127.0.0.1:{node.port}"
        cluster.write_desired_state()
        cluster.wait_until_ready([node])
        await asyncio.sleep(2)

    result = await asyncio.to_thread(
        cluster.run_client,
        "fetch",
        "file",
        "--package",
        f"0x{package.hash.hex()}",
        "--output",
        cluster.directory / "copy",
        "--bootstrap-peer",
        peer,
    )
    require(result.status == 0, f"the CLI cannot read the package: {result.last_error}")
    print("CLI with --bootstrap-peer: ok")
    try:
        async with Client(network, bootstrap_peers=[peer]) as client:
            data = await client.fetch_file(await client.find_guarantee(package.hash))
    except CoreguardError as error:
        raise AssertionError(f"{type(error).__name__}: {error}") from error
    assert data == b"block 1", f"Python read {data!r}"


def test_python_no_bootstrap_peer(cluster):
    cluster.start(horizon_epochs=2, slot_ms=500, epoch_slots=10, rotation_slots=5)
    asyncio.run(run_scenario(cluster))
