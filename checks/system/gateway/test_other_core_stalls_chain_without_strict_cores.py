"""Under the strict rules, a commitment of a core that is not archived stalls every late node."""

import json
import os
import time

from support import BINARY, IS_CONTROL, require
from support.evm_node import PROXY_PORT, READER_PORT, WRITER_PORT
from support.gateways import get_input, put_input
from support.stores import start_http_server

RETENTION_SLOTS = 30
# The rollup has core 0, and its archive copies that.
NAMED_CORE = 0 if IS_CONTROL else 1


def test_other_core_stalls_chain_without_strict_cores(cluster):
    def send_l1_block(_method, _path, _headers, body):
        """A block's number is its timestamp."""
        request = json.loads(body)
        block = {"timestamp": request["params"][0]}
        reply = {"jsonrpc": "2.0", "id": request["id"], "result": block}
        return 200, {"Content-Type": "application/json"}, json.dumps(reply).encode()

    start_http_server(PROXY_PORT, send_l1_block)
    cluster.start(slot_ms=500, retention_slots=RETENTION_SLOTS, state_header="block_ms = 250\n")
    archive = ["archive", "--network", "network.json", "--core", "0", "--store", "archive"]
    (cluster.directory / "archive").mkdir()
    cluster.spawn_process([BINARY, *archive], cluster.directory / "archive.log")
    strict_options = ["--strict-from", 1, "--l1-rpc-url", f"http://127.0.0.1:{PROXY_PORT}"]
    cluster.start_gateway(READER_PORT, *strict_options, "--archive", "archive")
    cluster.start_gateway(WRITER_PORT, "--key", "builder-0.key", "--core", NAMED_CORE)

    # Anyone can compute the commitment of any certified package from the ledger.
    commitment = put_input(os.urandom(1_000))
    query = f"?l1_inclusion_block_number={int(time.time())}"
    first_status = get_input(commitment, query=query)[0]
    require(first_status in (200, 418), f"a node in real time got {first_status}")

    end_slot = cluster.get_slot() + 2 * RETENTION_SLOTS + 50
    while cluster.get_slot() < end_slot:
        put_input(os.urandom(1_000))
    status, body = get_input(commitment, query=query)
    assert status == first_status, f"a node got {first_status}, and a late one {status}: {body}"
