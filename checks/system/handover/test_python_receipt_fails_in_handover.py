"""During a handover, one crashed validator of six stops Python's receipts, but not the CLI's.

Repair is limited, so that the handover lasts for several epochs, as it does at full load.
"""

import asyncio

import coreguard

from support import IS_CONTROL, require, wait_until

FILLER_COUNT = 40


async def submit_block(cluster):
    """Keeps the journal, as a run that crashed before it saved its receipt."""
    key = coreguard.load_key(cluster.directory / "builder-0.key")
    async with coreguard.Client(coreguard.Network.load(cluster.network_path)) as client:
        with coreguard.Journal(cluster.directory / "journal") as journal:
            return await client.submit_resumable(key, 0, b"block", journal, timeout_secs=20)


def test_python_receipt_fails_in_handover(cluster):
    cluster.start(slot_ms=500, epoch_slots=20, horizon_epochs=2)
    package_hash = f"0x{asyncio.run(submit_block(cluster)).report.package_hash.hex()}"
    cluster.sleep_slots(2)
    for _ in range(FILLER_COUNT):
        require(cluster.submit_file(cluster.create_file(500_000), core=1).status == 0, "no filler")
    if not IS_CONTROL:
        successor = cluster.nodes[5] = cluster.create_node()
        successor.write_config("repair_mbit = 1")
        successor.start()
        cluster.write_desired_state()
        is_replaced = wait_until(lambda: cluster.get_status()["replaced_still_needed"], 90, 0.5)
        require(is_replaced, "the replacement did not take effect")
    cluster.sleep_slots(cluster.epoch_slots + 2)
    cluster.nodes[0].stop()
    result = cluster.run_client("receipt", "--package", package_hash)
    require(result.status == 0, f"`receipt` failed too: {result.last_error}")
    try:
        asyncio.run(submit_block(cluster))
    except coreguard.OutcomeUnknownError as error:
        raise AssertionError(f"`receipt` succeeds, but submit_resumable raised: {error}") from error
    print("submit_resumable returned the receipt")
