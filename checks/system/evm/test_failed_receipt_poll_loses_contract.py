"""The L1 node answers one poll for the receipt of `evm deploy`'s first transaction with 429.

The transaction is mined, so the command must finish or name it. The control has no such answer.
"""

import itertools
import re
import time

from support import IS_CONTROL, require, send_http_request
from support.evm_node import (
    ANVIL_PORT,
    PROXY_PORT,
    get_chain_options,
    get_transaction_count,
    start_anvil,
)
from support.gateways import JSON_HEADERS
from support.stores import start_http_server


def test_failed_receipt_poll_loses_contract(cluster):
    cluster.start()
    start_anvil(cluster, "--block-time", 2)
    poll_indices = itertools.count()

    def forward_request(method, path, headers, body):
        if b"eth_getTransactionReceipt" in body and next(poll_indices) == 0 and not IS_CONTROL:
            return 429, {}, b""
        status, reply = send_http_request(ANVIL_PORT, "/", body, 30, JSON_HEADERS)
        return status, JSON_HEADERS, reply

    start_http_server(PROXY_PORT, forward_request)
    options = [*get_chain_options(PROXY_PORT), "--account-key", "account.key"]
    result = cluster.run_client("evm", "deploy", *options)
    time.sleep(3)
    require(get_transaction_count() > 0, "no transaction was mined")
    assert re.search("0x[0-9a-f]{40}", result.stdout + result.stderr), result.last_error
