"""A gateway confirms a put that its own `--strict-cores` makes every node skip.

The chain changes its builder in 10 minutes. Nitro judges a batch by `MaxTimestamp`, here one hour
after its inclusion. In the control, the change is in two hours.
"""

import base64
import os
import time

from support import IS_CONTROL
from support.gateways import READER_PORT, WRITER_OPTIONS, WRITER_PORT, call_nitro

FUTURE_SECS = 3600
CHANGE_DELAY_SECS = 7200 if IS_CONTROL else 600


def test_put_before_strict_cores_change_is_skipped(cluster):
    cluster.start(slot_ms=500, builder_count=2, state_header="block_ms = 250\n")
    old_key, new_key = (keys["ed25519"] for keys in cluster.builders)
    change_time = int(time.time()) + CHANGE_DELAY_SECS
    rules = ["--strict-from", 1, "--strict-cores", f"0:{old_key}"]
    rules += ["--strict-cores", f"0:{new_key}@{change_time}"]
    cluster.start_gateway(READER_PORT, *rules)
    cluster.start_gateway(WRITER_PORT, *rules, *WRITER_OPTIONS)
    cluster.start_gateway(WRITER_PORT + 2, *rules, "--key", "builder-1.key", "--core", 0)
    payload = os.urandom(1000)
    print("new key:", call_nitro(WRITER_PORT + 2, "store", f"0x{payload.hex()}", "0x0"))
    stored = call_nitro(WRITER_PORT, "store", f"0x{payload.hex()}", "0x0")
    if "error" in stored:
        return
    certificate = stored["result"]["serialized-da-cert"][2:]
    integers = [0, int(time.time()) + FUTURE_SECS, 0, 0, 0]
    header = b"".join(value.to_bytes(8, "big") for value in integers).hex()
    reply = call_nitro(
        READER_PORT, "recoverPayload", "0x1", f"0x{'11' * 32}", f"0x{header}{certificate}"
    )
    assert "result" in reply, f"the store succeeded, but a node gets {reply['error']}"
    assert base64.b64decode(reply["result"]["Payload"]) == payload
