"""Followers resume from one cursor whose next packages are retained for seven more slots. During
their first polls, all validators are killed, and restart after OUTAGE_SECS. Each follower must
then print those packages or fail. The followers start in turn, so that the outage interrupts
each at another request. In the control the validators keep running.
"""

import json
import time

from support import BINARY, IS_CONTROL, require
from support.delay_proxies import DelayProxies

RETENTION_SLOTS = 30
WINDOW_SLOTS = 8
DELAY_SECS = 0.15
OUTAGE_SECS = 2
FOLLOWER_COUNT = 24
START_INTERVAL_SECS = 0.05


def read_lines(text):
    return [json.loads(line) for line in text.splitlines() if '"package_hash"' in line]


def test_outage_skips_expiring_packages(cluster):
    proxies = DelayProxies()
    cluster.start(
        slot_ms=2000,
        rotation_slots=5,
        retention_slots=RETENTION_SLOTS,
        prepare_nodes=proxies.prepare_nodes,
    )
    first_slot, hashes = int(cluster.get_slot()) + 1, []
    for offset in (0, 1, 2, 12):
        cluster.sleep_until(first_slot + offset + 0.1)
        fields = cluster.submit_file(cluster.create_file(1_000)).fields
        require(fields["anchor_slot"] == first_slot + offset, "a submission was late")
        hashes.append(fields["package_hash"])

    # The consumer applies the first package, saves the cursor of that line, and stops.
    cluster.sleep_until(first_slot + 27)
    result = cluster.run_client("follow", "--core", 0, "--cursor", "cursor", timeout_secs=3)
    lines = read_lines(result.stdout)
    require([line["package_hash"] for line in lines] == hashes, "the first follower is incomplete")

    expiry_slot = first_slot + 1 + WINDOW_SLOTS + RETENTION_SLOTS
    proxies.delay_secs = {node.port: DELAY_SECS for node in cluster.nodes}
    cluster.sleep_until(expiry_slot - 7.5)
    followers = []
    for index in range(FOLLOWER_COUNT):
        (cluster.directory / f"cursor-{index}").write_text(lines[0]["cursor"])
        command = [BINARY, "follow", "--network", "network.json", "--core", 0, "--json"]
        log_path = cluster.directory / f"follower-{index}.log"
        process = cluster.spawn_process([*command, "--cursor", f"cursor-{index}"], log_path)
        followers.append((process, log_path))
        time.sleep(START_INTERVAL_SECS)
    if not IS_CONTROL:
        for node in cluster.nodes:
            node.stop()
        time.sleep(OUTAGE_SECS)
        cluster.start_nodes(cluster.nodes)
    cluster.sleep_until(expiry_slot + 3)

    skipping_count = 0
    for index, (process, log_path) in enumerate(followers):
        printed = [hashes.index(line["package_hash"]) for line in read_lines(log_path.read_text())]
        print(f"follower {index}: exit status {process.poll()}, packages {printed}")
        skipping_count += process.poll() is None and 3 in printed and sorted(printed) != [1, 2, 3]
    assert skipping_count == 0, (
        f"{skipping_count} of {FOLLOWER_COUNT} followers skipped packages without an error"
    )
