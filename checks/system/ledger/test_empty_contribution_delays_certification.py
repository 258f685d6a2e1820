"""One voter that contributes no valid statement delays certification, if two others are distant.

Validators 0 and 1 of 6 are correct, and their packets take 300 ms each way. A mock with the key of validator
5 sends each leader a contribution at once, whose statement is empty and unsigned. It never votes.
Each package must be in the final order within 20 s of its receipt. In the control the mock sends no
contribution, like a validator that is down.
"""

import json
import time

from support import BINARY, IS_CONTROL, lying_voter, package_load, require
from support.delay_proxies import DelayProxies

SLOW_COUNT, DELAY_MS, LOAD_SECS, MAX_FINALITY_SECS = 2, 300, 70, 20


def test_empty_contribution_delays_certification(cluster):
    proxies = DelayProxies()
    cluster.start(slot_ms=6000, prepare_nodes=lambda nodes: proxies.prepare_nodes(nodes[:5]))
    observer, output_path = cluster.nodes[2], cluster.directory / "final-order"
    arguments = ["follow", "--final", "--core", 0, "--network", "network.json", "--json"]
    cluster.spawn_process([BINARY, *arguments], output_path)
    proxies.delay_secs = {node.port: DELAY_MS / 1000 for node in cluster.nodes[:SLOW_COUNT]}

    async def contribute_early(liar, position):
        if not IS_CONTROL:
            # Validators keep a message about the next head until they have that head.
            next_position = lying_voter.encode_position(position, 1)
            await liar.broadcast_request(lying_voter.encode_contribution(next_position, []))

    final_times = {}
    with lying_voter.run_lying_voter(cluster, cluster.nodes[5], contribute_early):
        time.sleep(5)
        first_height, start_time = observer.get_metric("ledger_height"), time.time()

        def record_final_times(duration_secs):
            for _ in range(duration_secs * 5):
                time.sleep(0.2)
                for line in output_path.read_text().split("\n")[:-1]:
                    final_times.setdefault(json.loads(line).get("package_hash"), time.time())

        with package_load.run_load(cluster, [0], 1) as load:
            record_final_times(LOAD_SECS)
        record_final_times(MAX_FINALITY_SECS + 10)
        block_count, end_time = observer.get_metric("ledger_height") - first_height, time.time()
        metrics = observer.get_metrics("ledger_halted", "ledger_pending_entries")

    receipts = load.list_receipts()
    require(len(receipts) > 10, f"only {len(receipts)} packages have receipts")
    hashes = [f"0x{receipt.package_hash}" for receipt in receipts]
    delays = sorted(
        final_times.get(package_hash, end_time) - receipt.receipt_time
        for package_hash, receipt in zip(hashes, receipts, strict=True)
    )
    summary = (
        f"{sum(each not in final_times for each in hashes)} of {len(receipts)} packages are not final "
        f"after {block_count:.0f} blocks in {end_time - start_time:.0f} s; the median wait is at least "
        f"{delays[len(delays) // 2]:.1f} s and the longest {delays[-1]:.1f} s; {metrics}"
    )
    print(summary)
    assert delays[-1] < MAX_FINALITY_SECS, summary
