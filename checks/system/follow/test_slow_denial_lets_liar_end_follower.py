"""One of six validators is down, and one lists an invented report and claims its shard. The four
honest ones deny it, one of them over a slow link. A follower must outlast the expiry of that
report. In the control no link is slow.
"""

from blackbox.wire import compute_hash, encode_int, encode_list
from support import BINARY, IS_CONTROL, require
from support.delay_proxies import DelayProxies
from support.liar import run_liar

RETENTION_SLOTS = 70
WINDOW_SLOTS = 8
ANCHOR_SLOT = 1
DELAY_SECS = 0 if IS_CONTROL else 0.35
INVENTED_LIST = encode_list([bytes([7] * 32)]) + encode_list([])


async def send_seal(liar, _stream, request):
    start, end = (int.from_bytes(request[i : i + 4], "little") for i in (0, 4))
    [reply] = await liar.forward_request(214, request)
    # Validators ask for all cores, and get the truth.
    if request[8] == 0 or not start <= ANCHOR_SLOT < end:
        return [reply]
    digests = encode_list([encode_int(ANCHOR_SLOT, 4) + compute_hash(INVENTED_LIST)])
    return [reply[:12] + b"\1" + digests]


async def send_lists(_liar, _stream, _request):
    return [INVENTED_LIST]


async def claim_shards(_liar, _stream, request):
    return [encode_list([b"\1"] * (len(request) // 36))]


def test_slow_denial_lets_liar_end_follower(cluster):
    proxies = DelayProxies()
    cluster.start(
        rotation_slots=5,
        retention_slots=RETENTION_SLOTS,
        prepare_nodes=lambda nodes: proxies.prepare_nodes(nodes[2:3]),
    )
    cluster.sleep_until(ANCHOR_SLOT + 30)
    proxies.delay_secs = {cluster.nodes[2].port: DELAY_SECS}
    cluster.nodes[4].stop()
    handlers = {214: send_seal, 215: send_lists, 232: claim_shards}
    with run_liar(cluster, cluster.nodes[5], handlers) as liar:
        log_path = cluster.directory / "follow.log"
        command = [BINARY, "follow", "--network", "network.json", "--core", 0, "--json"]
        follower = cluster.spawn_process(command, log_path)
        cluster.sleep_until(ANCHOR_SLOT + WINDOW_SLOTS + RETENTION_SLOTS + 18)
        require(liar.request_counts[215], "the follower has not read the invented list")
    status = follower.poll()
    assert status is None, f"exit status {status}, log {log_path.read_text()[:300]!r}"
