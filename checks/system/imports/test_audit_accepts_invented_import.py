"""Two of nine validators sign a package that imports from a package hash that never existed, with a
segment of their choice. The network is older than its retention.

`audit` and `follow --audit` must not say `is_valid: true`. In the control, the network is younger.
"""

import asyncio
import json
import os
import signal

import coreguard_7ca1b54f as old_client

from blackbox.merkle import compute_segments_root
from support import IS_CONTROL
from support.mocks import MockGuarantors

DATA = b"block"


async def certify_invented_import(cluster, colluders, slot):
    async with MockGuarantors(cluster, colluders) as mocks:
        await asyncio.to_thread(cluster.sleep_until, slot + 1)
        parent_hash, segment_data = os.urandom(32), os.urandom(old_client.SEGMENT_SIZE)
        package = old_client.build_package(
            mocks.network,
            old_client.load_key(cluster.directory / "builder-0.key"),
            0,
            DATA,
            imports=[old_client.Import(parent_hash, 0, is_by_package=True)],
            anchor_slot=slot,
        )
        gas = -(-(len(DATA) + 2 * old_client.SEGMENT_SIZE) // 8)
        guarantee = mocks.sign_guarantee(
            package,
            old_client.Refinement(len(DATA).to_bytes(4, "little"), gas, [DATA]),
            imports=[old_client.Segment(0, segment_data, ())],
            mappings={parent_hash: compute_segments_root([segment_data])},
        )
        await mocks.distribute_guarantee(guarantee)
        await asyncio.sleep(4)
    return f"0x{package.hash.hex()}"


def test_audit_accepts_invented_import(cluster):
    cluster.start(validator_count=9, slot_ms=500, retention_slots=1000 if IS_CONTROL else 80)
    slot = 100
    colluders = cluster.get_guarantors(0, slot)[:2]
    cluster.sleep_until(slot - 8)
    for node in colluders:
        node.stop(signal.SIGTERM)
    package_hash = asyncio.run(certify_invented_import(cluster, colluders, slot))
    cluster.run_client("receipt", "--package", package_hash).require_success()

    audit = cluster.run_client("audit", "--package", package_hash)
    verdicts = {"audit": audit.status == 0 and audit.fields["is_valid"]}
    print(f"audit: exit {audit.status}, {audit.stdout.strip()[-60:]} {audit.last_error}")
    follow = cluster.run_client("follow", "--core", 0, "--audit", timeout_secs=8)
    for line in follow.stdout.splitlines():
        verdicts["follow --audit"] = json.loads(line)["is_valid"]
    assert True not in verdicts.values(), (
        f"is_valid for a certified package with an invented import: {verdicts}"
    )
