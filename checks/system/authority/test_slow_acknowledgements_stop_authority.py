"""One validator that acknowledges one more epoch per offer keeps the authority from signing."""

import asyncio

from blackbox.wire import encode_int
from support import IS_CONTROL, require
from support.liar import run_liar

REPLY_DELAY_SECS = 4


def test_slow_acknowledgements_stop_authority(cluster):
    cluster.start(slot_ms=500, epoch_slots=5, rotation_slots=5)
    claimed_end_epoch = 0

    async def answer_status(liar, stream, request):
        [reply] = await liar.forward_request(209)
        return [reply if IS_CONTROL else reply[:8] + encode_int(0, 4) + reply[12:]]

    async def answer_offer(liar, stream, request):
        nonlocal claimed_end_epoch
        await asyncio.sleep(REPLY_DELAY_SECS)
        [reply] = await liar.forward_request(211, request)
        claimed_end_epoch = claimed_end_epoch % int.from_bytes(reply, "little") + 1
        return [reply if IS_CONTROL else encode_int(claimed_end_epoch, 4)]

    cluster.sleep_slots(10)
    with run_liar(cluster, cluster.nodes[5], {209: answer_status, 211: answer_offer}) as liar:
        result = cluster.submit_file(cluster.create_file(1000), "--timeout-secs", 20)
        require(result.status == 0, f"no receipt beside the mock: {result.last_error}")
        end_epoch = cluster.get_status()["schedule_end_epoch"]
        cluster.sleep_until((end_epoch + 8) * cluster.epoch_slots)
        remaining_secs = cluster.nodes[0].get_metric("schedule_remaining_seconds")
        result = cluster.submit_file(cluster.create_file(1000), "--timeout-secs", 15)
        require(liar.request_counts[211], "the authority offered the mock no record")
    print((cluster.directory / "authority.log").read_text())
    assert not (remaining_secs <= 0 and result.status != 0), (
        f"{remaining_secs:.0f} s of schedule remain after {liar.request_counts[211]} offers to the mock, and submit exits with {result.status}: {result.last_error}"
    )
