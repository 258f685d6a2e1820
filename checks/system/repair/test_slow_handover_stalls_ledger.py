"""A successor stops following the ledger while its handover saturates a slow link.

Validator 0 of six is replaced. Its successor has a downlink of 10 Mbit/s, the default
`repair_mbit`, and 16 shards of 8 MB to regain. It must never be ten blocks behind. The control
has `repair_mbit = 6`.
"""

import asyncio
import os

from coreguard import Client, Network, build_package, load_key

from support import IS_CONTROL, require_within, wait_until
from support.package_load import limit_downlink

PACKAGE_COUNT, DATA_BYTES, LINK_KBIT = 16, 12_000_000, 10_000
MEASURED_SECS, MAX_BLOCK_LAG = 40, 10


async def submit_packages(cluster):
    network, key = Network.load(cluster.network_path), load_key(cluster.directory / "builder-0.key")

    async def submit_in_each_slot(client, core):
        for _ in range(PACKAGE_COUNT // 2):
            await asyncio.sleep(cluster.get_delay_until(int(cluster.get_slot()) + 1))
            package = build_package(network, key, core, os.urandom(DATA_BYTES))
            await client.submit_package(package, report_check=False)

    async with Client(network) as client:
        await asyncio.gather(*[submit_in_each_slot(client, core) for core in (0, 1)])


def test_slow_handover_stalls_ledger(cluster):
    cluster.start(epoch_slots=10, rotation_slots=5, horizon_epochs=2)
    asyncio.run(submit_packages(cluster))
    cluster.sleep_slots(5)
    cluster.replace_validator(0, "repair_mbit = 6" if IS_CONTROL else "")
    successor, peer = cluster.nodes[0], cluster.nodes[2]
    limit_downlink(successor, LINK_KBIT)
    require_within(lambda: successor.get_metric("restored_bytes_total"), 90, "a shard is restored")

    def get_block_lag():
        return peer.get_metric("ledger_height") - successor.get_metric("ledger_height")

    assert not wait_until(lambda: get_block_lag() >= MAX_BLOCK_LAG, MEASURED_SECS), (
        f"the successor is {get_block_lag():.0f} blocks behind, with "
        f"{successor.get_metrics('ledger_age_seconds', 'unsynced_slots', 'missing_shards')}"
    )
