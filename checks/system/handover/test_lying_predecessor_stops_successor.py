"""A predecessor that answers the ledger's requests slowly and falsely disables its successor."""

import asyncio
import os

from support import IS_CONTROL, require, wait_until
from support.liar import run_liar

REPLY_DELAY_SECS = 4
TIMEOUT_SECS = 90


def test_lying_predecessor_stops_successor(cluster):
    cluster.start(slot_ms=500, epoch_slots=20, rotation_slots=5, horizon_epochs=2)
    cluster.submit_file(cluster.create_file(1000)).require_success()

    async def answer_ledger(liar, stream, request):
        await asyncio.sleep(REPLY_DELAY_SECS)
        return await liar.forward_request(226, request) if IS_CONTROL else [os.urandom(32)]

    def is_replaced():
        status = cluster.get_status("--samples", 0)
        return any(value for name, value in status.items() if name.startswith("replaced_"))

    def get_backlog():
        names = ("unsynced_slots", "missing_shards")
        return {name: cluster.nodes[5].get_metric(f"{name}") for name in names}

    def has_receipt():
        arguments = ["--package", package_hash, "--output", "collected.receipt"]
        return cluster.run_client("receipt", *arguments, timeout_secs=15).status == 0

    package_hash = cluster.submit_file(cluster.create_file(1000)).fields["package_hash"]
    with run_liar(cluster, cluster.nodes[5], {226: answer_ledger}):
        cluster.replace_validator(5)
        require(wait_until(is_replaced, 90, 1), "the replacement did not take effect")
        print(f"takeover before slot {cluster.get_slot():.0f}")
        cluster.sleep_slots(40)
        # The quorum of five now needs the successor.
        cluster.nodes[4].stop()
        is_collected = wait_until(has_receipt, TIMEOUT_SECS, 2)
        backlog, is_ready = get_backlog(), cluster.nodes[5].is_ready()
        result = cluster.submit_file(cluster.create_file(1000), "--timeout-secs", 10)
    assert is_collected, (
        f"with one validator down, a receipt is collected: {is_collected}; a new submission exits with {result.status}; the successor has {backlog}, and is_ready is {is_ready}"
    )
