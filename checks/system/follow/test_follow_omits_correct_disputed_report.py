"""`follow` returns a report with an invented import, and omits the correct report of that package.

Two guarantors certify both. The imported parent has expired when the follower reads them.
"""

import asyncio
import itertools
import json
import os
import signal

import coreguard_7ca1b54f as old_client

from blackbox.merkle import compute_segments_root
from support import IS_CONTROL, require
from support.mocks import MockGuarantors

DATA = b"block"
CHILD_SLOT = 50


async def certify_reports(cluster, colluders, parent_hash):
    """Returns the hashes of the correct report and of the false one."""
    async with MockGuarantors(cluster, colluders) as mocks:
        package = old_client.build_package(
            mocks.network,
            old_client.load_key(cluster.directory / "builder-0.key"),
            0,
            DATA,
            imports=[old_client.Import(parent_hash, 0, is_by_package=True)],
            anchor_slot=CHILD_SLOT,
        )
        gas = -(-(len(DATA) + 2 * old_client.SEGMENT_SIZE) // 8)
        refinement = old_client.Refinement(len(DATA).to_bytes(4, "little"), gas, [DATA])

        def sign_with_import(data):
            mappings = {parent_hash: compute_segments_root([data])}
            segments = [old_client.Segment(0, data, ())]
            return mocks.sign_guarantee(package, refinement, segments, mappings)

        correct = sign_with_import((cluster.directory / "file-1").read_bytes())
        # The follower audits the lower report hash first.
        candidates = (
            sign_with_import(os.urandom(old_client.SEGMENT_SIZE)) for _ in itertools.count()
        )
        false = next(each for each in candidates if each.report.hash < correct.report.hash)
        await asyncio.to_thread(cluster.sleep_until, CHILD_SLOT + 0.5)
        for guarantee in (correct, false):
            await mocks.distribute_guarantee(guarantee)
        await asyncio.sleep(3)
    return [f"0x{each.report.hash.hex()}" for each in (correct, false)]


def test_follow_omits_correct_disputed_report(cluster):
    cluster.start(validator_count=9, slot_ms=500, retention_slots=1000 if IS_CONTROL else 70)
    parent = cluster.submit_file(cluster.create_file(old_client.SEGMENT_SIZE)).fields
    colluders = cluster.get_guarantors(0, CHILD_SLOT)[:2]
    cluster.sleep_until(CHILD_SLOT - 8)
    for node in colluders:
        node.stop(signal.SIGTERM)
    parent_hash = bytes.fromhex(parent["package_hash"][2:])
    correct, false = asyncio.run(certify_reports(cluster, colluders, parent_hash))
    require(cluster.run_client("audit", "--report", correct).fields["is_valid"], "not correct")
    require(cluster.run_client("audit", "--report", false).status == 1, "not false")

    cluster.sleep_until(parent["anchor_slot"] + 90)
    arguments = ["--core", 0, "--from-slot", CHILD_SLOT]
    lines = cluster.run_client("follow", *arguments, timeout_secs=12).stdout.splitlines()
    names = {correct: "correct", false: "false"}
    returned = [names[json.loads(line)["report_hash"]] for line in lines]
    require(returned, "follow printed nothing")
    assert "correct" in returned, f"`follow` returned these reports: {returned}"
