"""Two of nine validators sign a package that imports from a package hash that never existed,
with a segment of their choice. The network is older than its retention.

`audit` and `follow --audit` must not say `is_valid: true`. With --control, the network is younger.
"""

import asyncio
import json
import os
import signal

import coreguard
from coreguard.merkle import compute_segments_root
from harness import IS_CONTROL, MockGuarantors, run_script

DATA = b"block"


async def certify_invented_import(cluster, colluders, slot):
    async with MockGuarantors(cluster, colluders) as mocks:
        await asyncio.to_thread(cluster.sleep_until, slot + 1)
        parent_hash, segment_data = os.urandom(32), os.urandom(coreguard.SEGMENT_SIZE)
        package = coreguard.build_package(
            mocks.network,
            coreguard.load_key(cluster.directory / "builder-0.key"),
            0,
            DATA,
            imports=[coreguard.Import(parent_hash, 0, is_by_package=True)],
            anchor_slot=slot,
        )
        gas = -(-(len(DATA) + 2 * coreguard.SEGMENT_SIZE) // 8)
        guarantee = mocks.sign_guarantee(
            package,
            coreguard.Refinement(len(DATA).to_bytes(4, "little"), gas, [DATA]),
            imports=[coreguard.Segment(0, segment_data, ())],
            mappings={parent_hash: compute_segments_root([segment_data])},
        )
        await mocks.distribute_guarantee(guarantee)
        await asyncio.sleep(4)
    return f"0x{package.hash.hex()}"


def run_scenario(cluster):
    cluster.start(validator_count=9, slot_ms=500, retention_slots=1000 if IS_CONTROL else 80)
    slot = 100
    colluders = cluster.get_guarantors(0, slot)[:2]
    cluster.sleep_until(slot - 8)
    for node in colluders:
        node.stop(signal.SIGTERM)
    package_hash = asyncio.run(certify_invented_import(cluster, colluders, slot))
    cluster.run_client("receipt", "--package", package_hash).fields

    audit = cluster.run_client("audit", "--package", package_hash)
    verdicts = {"audit": audit.status == 0 and audit.fields["is_valid"]}
    print(f"audit: exit {audit.status}, {audit.stdout.strip()[-60:]} {audit.last_error}")
    follow = cluster.run_client("follow", "--core", 0, "--audit", timeout_secs=8)
    for line in follow.stdout.splitlines():
        verdicts["follow --audit"] = json.loads(line)["is_valid"]
    return (
        True in verdicts.values(),
        f"is_valid for a certified package with an invented import: {verdicts}",
    )


run_script(run_scenario)
