"""`wait_for_receipt` must return the receipt of a package that was sent a second ago.

The package is certified in the last slot of a rotation, and the call starts in the next slot. With
`--control`, both slots are in one rotation.
"""

import time

from coreguard import Client, CoreguardError
from harness import IS_CONTROL, Devnet, require, run_script


async def main():
    # With four cores, the package's group returns to its core only after three rotations, or 30 s.
    with Devnet(validators=12, slot_ms=1000, rotation_slots=10) as devnet:
        async with Client(devnet.network) as client:
            rotation_end_slot = ((devnet.parameters.get_current_slot() + 3) // 10 + 1) * 10
            send_slot = rotation_end_slot - (2 if IS_CONTROL else 1)
            await devnet.wait_for_slot(send_slot)
            package = devnet.build_package(0, b"block 1")
            receipt = await client.submit_package(package)
            require(receipt.guarantee.slot == send_slot, "the submission took more than a slot")
            await devnet.wait_for_slot(send_slot + 1)
            start_time = time.monotonic()
            try:
                # 15 slots, as the default of 90 s is with slots of 6 s.
                await client.wait_for_receipt(package.hash, 0, timeout_secs=15)
            except CoreguardError as error:
                return (
                    True,
                    f"after {time.monotonic() - start_time:.1f} s, {type(error).__name__}: {error}",
                )
            return False, f"the receipt came after {time.monotonic() - start_time:.1f} s"


run_script(main)
