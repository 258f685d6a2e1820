"""After a restart, `evm feed` never outbids its pending transaction, so the verifier stays unfed."""

import json
import time

from support import IS_CONTROL, require_within, send_http_request, wait_until
from support.cluster import stop_process
from support.evm_node import (
    ANVIL_PORT,
    PROXY_PORT,
    call_anvil,
    deploy_verifier,
    get_transaction_count,
    start_anvil,
    start_feeder,
)
from support.gateways import JSON_HEADERS
from support.stores import start_http_server

HIGH_BASE_FEE = hex(50 * 10**9)
# Geth and Reth replace a pending transaction only if both of its fees rise by 10%. Anvil compares
# only the maximum fee, so a proxy applies that rule.
MIN_FEE_RATIO = 1.1


def decode_fees(transaction):
    """Returns the nonce, the priority fee and the maximum fee of a transaction of EIP-1559."""
    offset, values = 2 + max(transaction[1] - 0xF7, 0), []
    for _ in range(4):
        prefix = transaction[offset]
        start, end = (offset, offset + 1) if prefix < 0x80 else (offset + 1, offset + prefix - 0x7F)
        values.append(int.from_bytes(transaction[start:end], "big"))
        offset = end
    return values[1:]


def test_feeder_never_replaces_pending_transaction(cluster):
    pending_fees, refused_fees = {}, []

    def forward_request(_method, _path, _headers, body):
        request = json.loads(body)
        if request["method"] == "eth_sendRawTransaction":
            nonce, *fees = decode_fees(bytes.fromhex(request["params"][0][2:]))
            old_fees = pending_fees.get(nonce, [0, 0])
            if any(new < MIN_FEE_RATIO * old for new, old in zip(fees, old_fees, strict=True)):
                refused_fees.append(fees)
                error = {"code": -32000, "message": "replacement transaction underpriced"}
                reply = {"jsonrpc": "2.0", "id": request["id"], "error": error}
                return 200, JSON_HEADERS, json.dumps(reply).encode()
            pending_fees[nonce] = fees
        return 200, JSON_HEADERS, send_http_request(ANVIL_PORT, "/", body, 30, JSON_HEADERS)[1]

    def mine_expensive_block():
        call_anvil("anvil_setNextBlockBaseFeePerGas", HIGH_BASE_FEE)
        call_anvil("evm_mine")
        return get_transaction_count() > first_count

    cluster.start()
    # A renewal is due once the L1's time has moved to the present.
    start_anvil(cluster, "--timestamp", int(time.time()) - 2 * 86_400)
    contract = deploy_verifier(cluster)
    call_anvil("evm_mine", int(time.time()))
    call_anvil("evm_setAutomine", False)
    start_http_server(PROXY_PORT, forward_request)
    first_count = get_transaction_count()

    feeder = start_feeder(cluster, contract, PROXY_PORT)
    require_within(lambda: get_transaction_count("pending") > first_count, 30, "one is pending")
    mine_expensive_block()
    if not IS_CONTROL:
        stop_process(feeder)
        start_feeder(cluster, contract, PROXY_PORT)
    assert wait_until(mine_expensive_block, 150, 1), (
        f"the verifier is not fed after 150 s. The pending fees are {pending_fees}, and all "
        f"{len(refused_fees)} replacements had a priority fee in { ({each[0] for each in refused_fees}) }"
    )
