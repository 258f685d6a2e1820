"""Five faulty validators that leave replies unread stop every large import of a network.

With each one's key, the test sends CE 140 requests to every validator and stalls the replies. A
builder then submits a package with 1,000 imports. The control has four faulty validators.
"""

import time

from coreguard_7ca1b54f import load_key

from support import IS_CONTROL
from support.load import certify_file
from support.raw_connection import SlowReader, run_slow_readers

# It tolerates five faulty validators.
VALIDATOR_COUNT = 18
FAULTY_COUNT = 4 if IS_CONTROL else 5
# A validator reserves a fifth of its import lane for this many indices.
INDEX_COUNT = 5_615
# Each reply times out after 15 s, and the next one takes over its memory.
REQUEST_COUNT = 6
SUBMIT_TIMEOUT_SECS = 60
SLOT_SECS = 6


def test_faulty_validators_block_imports(cluster):
    cluster.start(validator_count=VALIDATOR_COUNT, slot_ms=6000)
    small, parent = (
        certify_file(cluster, 100_000, timeout_secs=60),
        certify_file(cluster, 4_200_000, timeout_secs=60),
    )
    erasure_root = bytes.fromhex(small.fields["erasure_root"][2:])
    keys = [load_key(cluster.nodes[index].key_path) for index in range(FAULTY_COUNT)]
    readers = [
        SlowReader(cluster.load_network(), index, erasure_root, INDEX_COUNT, key, REQUEST_COUNT)
        for key in keys
        for index in range(VALIDATOR_COUNT)
    ]
    with run_slow_readers(readers):
        time.sleep(3)
        start = time.monotonic()
        # The guarantors of core 3 do not have the parent in their caches.
        result = cluster.run_client(
            *["submit", "--key", "builder-0.key", "--core", 3],
            *["--file", small.path, "--import", f"{parent.fields['segments_root']}:0-999"],
            *["--receipt", cluster.directory / "receipt", "--timeout-secs", SUBMIT_TIMEOUT_SECS],
        )
        duration = time.monotonic() - start
    print("\n".join(result.stderr.splitlines()[-12:]))
    outcome = "no receipt" if result.status != 0 else "a receipt"
    is_late = result.status != 0 or duration > SLOT_SECS
    assert not is_late, f"the importing package got {outcome} in {duration:.1f} s"
