"""With `l1-block-bound=ignore`, Nitro's batch poster cannot pass its own check of a new batch."""

import base64
import os
import time

from support import IS_CONTROL
from support.evm_node import WRITER_PORT
from support.gateways import WRITER_OPTIONS, call_nitro, recover_payload

# Before it posts a batch, the poster recovers it from a message with this `MaxTimestamp`.
UNBOUNDED_TIMESTAMP = 2**64 - 1


def test_strict_gateway_rejects_nitro_self_check(cluster):
    cluster.start()
    cluster.start_gateway(WRITER_PORT, *WRITER_OPTIONS, "--strict-from", int(time.time()))
    batch = os.urandom(1_000)
    reply = call_nitro(WRITER_PORT, "store", f"0x{batch.hex()}", "0x0")
    certificate = bytes.fromhex(reply["result"]["serialized-da-cert"][2:])

    max_timestamp = int(time.time()) + 3_600 if IS_CONTROL else UNBOUNDED_TIMESTAMP
    reply = recover_payload(WRITER_PORT, certificate, max_timestamp)
    assert "result" in reply, f"the batch that was just stored is not recovered: {reply}"
    assert base64.b64decode(reply["result"]["Payload"]) == batch
