"""One of six validators is down, and one lists an invented report and claims its shard. The four
honest ones deny it, one of them over a slow link. A follower must outlast the expiry of that
report. In the control no link is slow.
"""

from support import BINARY, IS_CONTROL
from support.delay_proxies import DelayProxies
from support.resumed_followers import invent_report

RETENTION_SLOTS = 70
WINDOW_SLOTS = 8
ANCHOR_SLOT = 1
DELAY_SECS = 0 if IS_CONTROL else 0.35


def test_slow_denial_lets_liar_end_follower(cluster):
    proxies = DelayProxies()
    cluster.start(
        rotation_slots=5,
        retention_slots=RETENTION_SLOTS,
        prepare_nodes=lambda nodes: proxies.prepare_nodes(nodes[2:3]),
    )
    cluster.sleep_until(ANCHOR_SLOT + 30)
    proxies.delay_secs = {cluster.nodes[2].port: DELAY_SECS}
    with invent_report(cluster, ANCHOR_SLOT):
        log_path = cluster.directory / "follow.log"
        command = [BINARY, "follow", "--network", "network.json", "--core", 0, "--json"]
        follower = cluster.spawn_process(command, log_path)
        cluster.sleep_until(ANCHOR_SLOT + WINDOW_SLOTS + RETENTION_SLOTS + 18)
    status = follower.poll()
    assert status is None, f"exit status {status}, log {log_path.read_text()[:300]!r}"
