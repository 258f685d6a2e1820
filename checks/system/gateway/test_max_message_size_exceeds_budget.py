"""With `bytes_per_slot`, the gateway refuses a batch of the size that it has just given to Nitro."""

import os

from support import IS_CONTROL
from support.evm_node import WRITER_PORT
from support.gateways import WRITER_OPTIONS, call_nitro

BUDGET = "bytes_per_slot = 1000000"


def test_max_message_size_exceeds_budget(cluster):
    # The control has the same limit as the rollup's quota, which does not count R reports.
    if IS_CONTROL:
        cluster.start(validator_count=18, rollup_settings=f"quota = {{ {BUDGET} }}\n")
    else:
        cluster.start(validator_count=18, state_header=f"{BUDGET}\n")
    cluster.start_gateway(WRITER_PORT, *WRITER_OPTIONS)

    # After "message too large", Nitro asks for the limit and builds the batch again.
    errors = []
    for _ in range(3):
        max_size = call_nitro(WRITER_PORT, "getMaxMessageSize")["result"]["maxSize"]
        reply = call_nitro(WRITER_PORT, "store", f"0x{os.urandom(max_size).hex()}", "0x0")
        if "result" in reply:
            return
        errors.append((max_size, reply["error"]["message"]))
    assert not errors, f"no batch of maxSize was stored: {errors}"
