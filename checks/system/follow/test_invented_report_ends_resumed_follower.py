"""One of six validators is down, and one invents a report. Followers that resume seven slots before
it expires must continue. In the control it is of a later slot.
"""

from support import IS_CONTROL
from support.resumed_followers import check_followers, invent_report, resume_follower

RETENTION_SLOTS = 65
WINDOW_SLOTS = 8


def test_invented_report_ends_resumed_follower(cluster):
    cluster.start(rotation_slots=5, retention_slots=RETENTION_SLOTS)
    anchor_slot = cluster.submit_file(cluster.create_file(100)).fields["anchor_slot"]
    invented_slot = anchor_slot + (26 if IS_CONTROL else 1)
    expiry_slot = anchor_slot + WINDOW_SLOTS + RETENTION_SLOTS
    cluster.sleep_until(expiry_slot - 12)
    with invent_report(cluster, invented_slot):
        cluster.sleep_until(expiry_slot - 6)
        followers = {
            language: resume_follower(cluster, language, 0, invented_slot + 1, invented_slot)
            for language in ("python", "rust")
        }
        cluster.sleep_until(expiry_slot + 16)
    check_followers(followers)
