"""Two packages import one parent by hash, and all validators restart just after the receipt of the
second. That package gets no verdict from `audit` for most of its retention. In the control the
restart comes two slots later.
"""

import asyncio
import signal

from coreguard import Client, CoreguardError, Import, Network, build_package, load_key

from support import IS_CONTROL

RETENTION_SLOTS = 65


def test_restart_shortens_matched_root(cluster):
    # In its first retention period, a network keeps every matched root for longer.
    cluster.start(retention_slots=RETENTION_SLOTS, age_secs=200)
    parent = cluster.submit_file(cluster.create_file(10_000)).fields
    network = Network.load(cluster.network_path)
    key = load_key(cluster.directory / "builder-0.key")
    imports = [Import(bytes.fromhex(parent["package_hash"][2:]), 0, is_by_package=True)]

    async def submit_package(package, stopped_nodes=()):
        async with Client(network) as client:
            await client.submit_package(package, timeout_secs=3)
            await asyncio.sleep(2 if IS_CONTROL else 0)
            for node in stopped_nodes:
                node.process.send_signal(signal.SIGKILL)

    asyncio.run(submit_package(build_package(network, key, 0, b"first", imports=imports)))
    cluster.sleep_until(parent["retention_end_slot"] - 10)
    package = build_package(network, key, 0, b"second", imports=imports)
    asyncio.run(submit_package(package, cluster.nodes))
    for node in cluster.nodes:
        node.process.wait()
    cluster.start_nodes(cluster.nodes)
    print(f"ready {parent['retention_end_slot'] - cluster.get_slot():.0f} slots before its expiry")

    cluster.sleep_until(parent["retention_end_slot"] + 50)
    arguments = "--package", f"0x{package.hash.hex()}"
    audit, error = cluster.run_client("audit", *arguments), None
    try:
        asyncio.run(submit_package(package))
    except CoreguardError as raised:
        error = type(raised).__name__
    cluster.run_client("receipt", *arguments).require_success()
    assert audit.status == 0 and not error, (
        f"audit exits with {audit.status} {audit.last_error!r}; the repeated submission gives {error or 'a receipt'}"
    )
