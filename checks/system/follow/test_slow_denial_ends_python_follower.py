"""One of six validators is down, one invents a report, and an honest one has a slow link. Running
followers must outlast that report. In the control no link is slow.
"""

from support import IS_CONTROL
from support.delay_proxies import DelayProxies
from support.resumed_followers import check_followers, invent_report, resume_follower

RETENTION_SLOTS = 45
WINDOW_SLOTS = 8
ANCHOR_SLOT = 5
DELAY_SECS = 0 if IS_CONTROL else 0.35


def test_slow_denial_ends_python_follower(cluster):
    proxies = DelayProxies()
    cluster.start(
        rotation_slots=5,
        retention_slots=RETENTION_SLOTS,
        prepare_nodes=lambda nodes: proxies.prepare_nodes(nodes[2:3]),
    )
    cluster.sleep_until(ANCHOR_SLOT + 24)
    proxies.delay_secs = {cluster.nodes[2].port: DELAY_SECS}
    with invent_report(cluster, ANCHOR_SLOT):
        followers = {
            language: resume_follower(cluster, language, 0, ANCHOR_SLOT + 1, ANCHOR_SLOT)
            for language in ("python", "rust")
        }
        cluster.sleep_until(ANCHOR_SLOT + WINDOW_SLOTS + RETENTION_SLOTS + 16)
    check_followers(followers)
