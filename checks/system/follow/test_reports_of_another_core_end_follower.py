"""One of six validators is down, and six reports of core 0 are undecided. Followers of core 1 that
resume 20 or 5 slots before their cursors expire must continue. In the control there is no such
report.
"""

from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, require
from support.resumed_followers import check_followers, resume_follower

RETENTION_SLOTS = 60
WINDOW_SLOTS = 12
REPORT_COUNT = 0 if IS_CONTROL else 6


def test_reports_of_another_core_end_follower(cluster):
    cluster.start(retention_slots=RETENTION_SLOTS)
    slot = cluster.get_next_rotation(3)
    cluster.sleep_until(slot - 2)
    anchor_slot = cluster.submit_file(cluster.create_file(100), core=1).fields["anchor_slot"]
    signers = cluster.get_guarantors(0, slot)[:2]
    others = [node for node in cluster.nodes if node not in signers]
    cluster.sleep_until(slot + 0.1)
    for node in others:
        node.stop()
    paths = [cluster.create_file(1000) for _ in range(REPORT_COUNT)]
    with ThreadPoolExecutor(8) as pool:
        for result in pool.map(lambda path: cluster.submit_file(path, "--timeout-secs", 3), paths):
            require("guaranteed" in result.stderr, f"no guarantee: {result.stderr[-500:]}")
    cluster.sleep_until(slot + 24)
    cluster.start_nodes(others[1:])

    expiry_slot, followers = anchor_slot + WINDOW_SLOTS + RETENTION_SLOTS, {}
    for slot_count in (20, 5):
        cluster.sleep_until(expiry_slot - slot_count)
        for language in ("python", "rust"):
            follower = resume_follower(cluster, language, 1, anchor_slot)
            followers[f"{language} with {slot_count} slots left"] = follower
    cluster.sleep_until(expiry_slot + 16)
    check_followers(followers)
