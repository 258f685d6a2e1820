"""One lying validator makes a repairer download many times its `repair_mbit`.

A mock with the key of validator 5 of 18 asks validator 0 for its shard of one 1.5 MB package, one request
after another, and states a `bundle_len` of 1. Validator 0 has `repair_mbit = 2`, and must receive at
most twice that, plus two whole downloads. In the control the requests state the true lengths.
"""

import asyncio
import time

from blackbox.mock.transport import StreamError
from blackbox.wire import encode_int, encode_list
from support import IS_CONTROL, lying_voter, package_load, require

REPAIR_KIND, REPAIR_MBIT, FILE_BYTES, MEASURED_SECS = 216, 2, 1_500_000, 30


def test_false_repair_target_exceeds_rate(cluster):
    cluster.create_network(validator_count=18)
    repairer = cluster.nodes[0]
    repairer.write_config(f"repair_mbit = {REPAIR_MBIT}")
    cluster.start_network()
    cluster.publish_file("block", byte_count=FILE_BYTES).require_success()
    report, replies = cluster.read_report(cluster.directory / "block"), []
    bundle_len, export_count = (report.bundle_length, report.export_count) if IS_CONTROL else (1, 0)
    target = encode_int(report.anchor_slot, 4) + report.hash + encode_int(report.core, 2)
    target += report.erasure_root + report.segments_root
    target += encode_int(bundle_len, 4) + encode_int(export_count, 2)
    request = encode_int(5, 2) + b"\0" + encode_list([target])

    async def request_repeatedly(liar, _):
        for _ in range(5000):
            try:
                send_request = liar.endpoints[0].send_request
                replies.append(
                    len(await send_request(repairer.address, REPAIR_KIND, [request], 30))
                )
            except StreamError:
                await asyncio.sleep(0.1)

    package_load.limit_downlink(repairer, 10_000_000)
    with lying_voter.run_lying_voter(cluster, cluster.nodes[5], request_repeatedly):
        time.sleep(5)
        first_bytes = package_load.get_downlink_bytes()
        time.sleep(MEASURED_SECS)
        received_bytes = package_load.get_downlink_bytes() - first_bytes
    require(replies, "validator 0 has answered no request")
    received_mbit = received_bytes * 8 / MEASURED_SECS / 1e6
    print(f"validator 0 received {received_mbit:.1f} Mbit/s for {len(replies)} requests")
    assert received_bytes < 2 * REPAIR_MBIT * 125_000 * MEASURED_SECS + 4 * FILE_BYTES, (
        f"with repair_mbit = {REPAIR_MBIT}, validator 0 received {received_mbit:.1f} Mbit/s"
    )
