"""`wait_for_receipt` must return the receipt of a package that was sent a second ago.

The package is certified in the last slot of a rotation, and the call starts in the next slot. In
the control, both slots are in one rotation.
"""

import asyncio
import time

from coreguard import Client, CoreguardError, Network, build_package, load_key

from support import IS_CONTROL, require


async def run_scenario(cluster):
    network, key = Network.load(cluster.network_path), load_key(cluster.directory / "builder-0.key")
    async with Client(network) as client:
        rotation_end_slot = ((int(cluster.get_slot()) + 3) // 10 + 1) * 10
        send_slot = rotation_end_slot - (2 if IS_CONTROL else 1)
        await asyncio.to_thread(cluster.sleep_until, send_slot + 0.01)
        package = build_package(network, key, 0, b"block 1")
        receipt = await client.submit_package(package)
        require(receipt.guarantee.slot == send_slot, "the submission took more than a slot")
        await asyncio.to_thread(cluster.sleep_until, send_slot + 1 + 0.01)
        start_time = time.monotonic()
        try:
            # 15 slots, as the default of 90 s is with slots of 6 s.
            await client.wait_for_receipt(package.hash, 0, timeout_secs=15)
        except CoreguardError as error:
            raise AssertionError(
                f"after {time.monotonic() - start_time:.1f} s, {type(error).__name__}: {error}"
            ) from error
        print(f"the receipt came after {time.monotonic() - start_time:.1f} s")


def test_python_wait_for_receipt_after_rotation(cluster):
    # With four cores, the package's group returns to its core only after three rotations, or 30 s.
    cluster.start(slot_ms=1000, rotation_slots=10, validator_count=12)
    asyncio.run(run_scenario(cluster))
