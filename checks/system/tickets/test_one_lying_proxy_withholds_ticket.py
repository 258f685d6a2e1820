"""A sender is its own ticket's first proxy, and cannot reach one validator. The second proxy lies.
The ticket must reach that validator or fail. In the control, the second proxy is down.
"""

from contextlib import nullcontext

from blackbox.wire import compute_hash, encode_int
from support import IS_CONTROL, require
from support.liar import run_liar
from support.lottery import get_outcomes, get_pool_ids, get_primary_proxy, start_partition

VALIDATOR_COUNT, EPOCH_SLOTS = 9, 240
WINDOW_START_SLOT, WINDOW_END_SLOT = 260, 340
# No acknowledgements, no responsive validators and no pending forwards.
EMPTY_REPORT = bytes(4)


def get_second_proxy(cluster, ticket_id):
    prefix = b"coreguard_proxy" + bytes.fromhex(ticket_id[2:])
    draws = (compute_hash(prefix + encode_int(n, 4)).hex() for n in range(1, 100))
    proxies = (get_primary_proxy(cluster, draw) for draw in draws)
    return next(node for node in proxies if node is not get_primary_proxy(cluster, ticket_id))


async def answer_delegation(*_):
    return [EMPTY_REPORT]


def test_one_lying_proxy_withholds_ticket(cluster):
    cluster.start(
        validator_count=VALIDATOR_COUNT,
        epoch_slots=EPOCH_SLOTS,
        tickets_per_validator=5,
        age_secs=EPOCH_SLOTS - 10,
    )
    cluster.sleep_until(WINDOW_START_SLOT - 3)
    candidates = (
        (node, ticket_id)
        for node in cluster.nodes
        for ticket_id in get_outcomes(cluster, node)
        if get_primary_proxy(cluster, ticket_id) is node
    )
    sender, ticket_id = next(candidates, (None, None))
    require(sender, "no sender is its own first proxy")
    proxy = get_second_proxy(cluster, ticket_id)
    recipient = next(node for node in cluster.nodes if node not in (sender, proxy))
    start_partition([sender], [recipient])
    require(cluster.get_slot() < WINDOW_START_SLOT, "the partition began too late")
    if IS_CONTROL:
        proxy.stop()

    async def acknowledge_ticket(liar, _stream, request):
        message = b"coreguard_ticket_acknowledgement" + liar.network.id + request[:4]
        return [liar.keys[proxy.number].sign(message + bytes.fromhex(ticket_id[2:]))]

    handlers = {220: answer_delegation, 221: acknowledge_ticket, 254: acknowledge_ticket}
    with nullcontext() if IS_CONTROL else run_liar(cluster, proxy, handlers):
        cluster.sleep_until(WINDOW_END_SLOT)
        is_pooled = ticket_id in get_pool_ids(cluster, recipient)
        cluster.sleep_until(WINDOW_END_SLOT + 3)
        outcome = get_outcomes(cluster, sender)[ticket_id]
    summary = f"outcome: {outcome}; in the recipient's pool at the window's end: {is_pooled}"
    assert not (outcome == "delivered" and not is_pooled), summary
