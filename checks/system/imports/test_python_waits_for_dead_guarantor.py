"""One of six validators is down, and the other guarantors no longer cache eight parent packages.

A Python submission that imports them by hash must end within a 6 s slot, as the CLI's does. In the
control all validators are up.
"""

import asyncio
import time

import coreguard

from support import IS_CONTROL, require_within

PARENT_COUNT = 8
SLOT_SECS = 6


async def submit_child(cluster, parent_hashes):
    network, key = (
        coreguard.Network.load(cluster.directory / "network.json"),
        coreguard.load_key(cluster.directory / "builder-0.key"),
    )
    imports = [
        coreguard.Import(bytes.fromhex(each[2:]), 0, is_by_package=True) for each in parent_hashes
    ]
    async with coreguard.Client(network) as client:
        # The second submission shows that the client does not remember the failure.
        for data in (b"child 1", b"child 2"):
            start_time = time.monotonic()
            package = coreguard.build_package(network, key, 1, data, imports=imports)
            await client.submit_package(
                package,
                on_guarantee=lambda _: print(
                    f"Python: guaranteed after {time.monotonic() - start_time:.1f} s"
                ),
            )
            print(f"Python: receipt after {time.monotonic() - start_time:.1f} s")
    return time.monotonic() - start_time


def test_python_waits_for_dead_guarantor(cluster):
    cluster.start(rotation_slots=200, retention_slots=10_000)
    parent_hashes = [
        cluster.submit_file(cluster.create_file(8)).fields["package_hash"]
        for _ in range(PARENT_COUNT)
    ]
    group = [
        cluster.nodes[each["index"]]
        for each in cluster.nodes[0].call_rpc("coreguard_guarantors", 0)["result"]
    ]
    # A restart empties the cache, as 256 MiB of newer packages would.
    for node in group:
        node.stop()
        node.start()
        require_within(node.is_ready, 30, "a restarted validator is ready")
    if not IS_CONTROL:
        group[0].stop()
    cluster.sleep_slots(3)
    options = [text for each in parent_hashes for text in ("--import-package", each + ":0")]
    print(
        f"CLI: receipt after {cluster.publish_file('child', *options, core=1, byte_count=5).fields['elapsed_ms'] / 1e3:.1f} s"
    )
    elapsed_secs = asyncio.run(submit_child(cluster, parent_hashes))
    assert elapsed_secs <= SLOT_SECS, (
        f"Python returned its second receipt after {elapsed_secs:.1f} s"
    )
