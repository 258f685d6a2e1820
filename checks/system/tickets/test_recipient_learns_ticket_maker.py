"""A validator acknowledges every ticket but one, of which it is no proxy. It then tells that
ticket's maker by the source of a status request. In the control, it acknowledges every ticket.
"""

from blackbox.wire import compute_hash, encode_int
from support import IS_CONTROL, require
from support.liar import run_liar
from support.lottery import WINDOW_END_SLOT, get_outcomes, start_cluster

VALIDATOR_COUNT, PROXY_COUNT, LIAR_INDEX = 12, 8, 11
# The start of the window's last tenth.
PROBE_SLOT = 83
PROBE_TOLERANCE_SLOTS = 0.03


def list_proxies(ticket_id):
    draws = [compute_hash(b"coreguard_proxy" + ticket_id + encode_int(n, 4)) for n in range(1, 200)]
    indices = [int.from_bytes(draw[-4:]) % VALIDATOR_COUNT for draw in [ticket_id, *draws]]
    return list(dict.fromkeys(indices))[:PROXY_COUNT]


def test_recipient_learns_ticket_maker(cluster):
    start_cluster(cluster, validator_count=VALIDATOR_COUNT)
    target_ids, status_requests = [], []

    async def refuse_forward(_liar, _stream, _request):
        """The proxy's retry is CE 254, which has the ticket's ID."""
        raise EOFError

    async def acknowledge_ticket(liar, _stream, request):
        ticket_id = request[4:]
        if not target_ids and LIAR_INDEX not in list_proxies(ticket_id):
            target_ids.append(ticket_id)
        if ticket_id in target_ids and not IS_CONTROL:
            raise EOFError
        message = b"coreguard_ticket_acknowledgement" + liar.network.id + request
        return [liar.keys[LIAR_INDEX].sign(message)]

    async def record_status_request(liar, stream, _request):
        port = stream.connection.quic_connection._network_paths[0].addr[1]
        status_requests.append((cluster.get_slot(), port))
        return await liar.forward_request(209)

    handlers = {209: record_status_request, 221: refuse_forward, 254: acknowledge_ticket}
    with run_liar(cluster, cluster.nodes[LIAR_INDEX], handlers):
        cluster.sleep_until(WINDOW_END_SLOT + 2)
    require(target_ids, "the lying validator is a proxy of every ticket")
    target_id, honest_nodes = f"0x{target_ids[0].hex()}", cluster.nodes[:LIAR_INDEX]
    [maker] = [node.number for node in honest_nodes if target_id in get_outcomes(cluster, node)]
    ports = {
        port for slot, port in status_requests if abs(slot - PROBE_SLOT) < PROBE_TOLERANCE_SLOTS
    }
    sources = [node.number for node in honest_nodes if node.port in ports]
    summary = f"validator {maker} made the ticket; of {len(honest_nodes)} validators, {sources} sent CE 209 at the start of slot {PROBE_SLOT}"
    assert not (maker in sources and len(sources) <= 3), summary
