"""One of six validators is down, one invents a report, and an honest one has a slow link. Running
followers must outlast that report. With --control no link is slow. It needs COREGUARD_SOURCE."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from closing.followers import check_followers, invent_report, resume_follower
from harness import IS_CONTROL, require, run_script
from lottery.links import DelayProxies

RETENTION_SLOTS = 45
WINDOW_SLOTS = 8
ANCHOR_SLOT = 5
DELAY_SECS = 0 if IS_CONTROL else 0.35


def run_scenario(cluster):
    proxies = DelayProxies()
    cluster.start(
        rotation_slots=5,
        retention_slots=RETENTION_SLOTS,
        prepare_nodes=lambda nodes: proxies.prepare_nodes(nodes[2:3]),
    )
    cluster.sleep_until(ANCHOR_SLOT + 24)
    proxies.delay_secs = {cluster.nodes[2].port: DELAY_SECS}
    cluster.nodes[4].stop()
    with invent_report(cluster, cluster.nodes[5], ANCHOR_SLOT) as liar:
        followers = {
            language: resume_follower(cluster, language, 0, ANCHOR_SLOT - 1)
            for language in ("python", "rust")
        }
        cluster.sleep_until(ANCHOR_SLOT + WINDOW_SLOTS + RETENTION_SLOTS + 16)
        require(liar.request_counts[215], "no follower has read the invented list")
        return check_followers(followers)


run_script(run_scenario)
