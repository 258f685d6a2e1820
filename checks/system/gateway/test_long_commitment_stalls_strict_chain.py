"""Under the strict rules, a commitment above 32 KB gets 414 and not 418, so `op-node` stalls."""

import json
import time

from support import IS_CONTROL
from support.evm_node import PROXY_PORT, READER_PORT
from support.gateways import get_input
from support.stores import start_http_server

# An L1 transaction can have about 128 KiB, and `op-node` sets no limit on a generic commitment.
COMMITMENT_LEN = 30_000 if IS_CONTROL else 120_000


def test_long_commitment_stalls_strict_chain(cluster):
    def send_l1_block(_method, _path, _headers, body):
        block = {"timestamp": hex(int(time.time()))}
        reply = {"jsonrpc": "2.0", "id": json.loads(body)["id"], "result": block}
        return 200, {"Content-Type": "application/json"}, json.dumps(reply).encode()

    start_http_server(PROXY_PORT, send_l1_block)
    cluster.start()
    l1_url = f"http://127.0.0.1:{PROXY_PORT}"
    cluster.start_gateway(READER_PORT, "--strict-from", 1, "--l1-rpc-url", l1_url)

    commitment = b"\x01\x4a\x01".ljust(COMMITMENT_LEN, b"\0")
    status, body = get_input(commitment, query="?l1_inclusion_block_number=7")
    assert status == 418, f"a commitment of {COMMITMENT_LEN} bytes got {status}: {body[:200]}"
