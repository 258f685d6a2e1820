"""Two guarantors give one honest validator a second report of a parent, whose correct report is
then certified while that validator is down. They sign a child with the second report's root.

After the parent's expiry and the completed refill of one other validator, `audit` must not call the
child valid. In the control no validator is refilled.
"""

import asyncio
import json
import shutil
import signal

import coreguard_7ca1b54f as old_client

from blackbox.merkle import compute_segments_root
from blackbox.wire import encode_list
from support import IS_CONTROL, require, wait_until
from support.forged_reports import (
    build_package,
    build_refinement,
    distribute_report,
    submit_package,
)
from support.mocks import MockGuarantors

RETENTION_SLOTS = 100
FALSE_DATA = b"false"
FALSE_SEGMENT = FALSE_DATA.ljust(old_client.SEGMENT_SIZE, b"\0")
FALSE_ROOT = compute_segments_root([FALSE_SEGMENT])


async def send_second_report(cluster, colluders, parent, holder, slot):
    async with MockGuarantors(cluster, colluders) as mocks:
        mocks.real_nodes = [holder]
        await asyncio.to_thread(cluster.sleep_until, slot + 0.2)
        await mocks.distribute_guarantee(mocks.sign_guarantee(parent, build_refinement(FALSE_DATA)))
        await asyncio.sleep(1)


async def run_audit_beside_liars(cluster, colluders):
    async def serve_false_root(stream):
        key_count = (await stream.read_message())[0]
        stream.write_messages([encode_list([encode_list([FALSE_ROOT])] * key_count)])

    async with MockGuarantors(cluster, colluders) as mocks:
        mocks.handlers[253] = serve_false_root
        return await asyncio.to_thread(cluster.run_client, "audit", "--receipt", "child.receipt")


def wait_until_complete(cluster):
    is_complete = wait_until(lambda: cluster.get_status()["incomplete_validators"] == [], 20)
    require(is_complete, "incomplete_validators is not empty after 20 s")


def test_refill_validates_false_mapping(cluster):
    cluster.start(slot_ms=500, retention_slots=RETENTION_SLOTS)
    slot = cluster.get_next_rotation(3) + 5
    *colluders, holder = cluster.get_guarantors(0, slot)
    parent = build_package(cluster, 0, b"state", anchor_slot=slot)
    cluster.sleep_until(slot - 3)
    for node in colluders:
        node.stop(signal.SIGTERM)
    asyncio.run(send_second_report(cluster, colluders, parent, holder, slot))
    holder.stop()
    cluster.start_nodes(colluders)
    cluster.sleep_until(slot + 5)
    require(submit_package(cluster, parent) == "receipt", "the parent got no checked receipt")

    imports = [old_client.Import(parent.hash, 0, is_by_package=True)]
    child = build_package(cluster, 0, b"block", imports=imports, anchor_slot=slot + 95)
    require(cluster.get_guarantors(0, slot + 95)[:2] == colluders, "core 0 has other guarantors")
    distribute_report(
        cluster,
        slot + 95,
        child,
        build_refinement(b"block", import_count=1),
        imports=[old_client.Segment(0, FALSE_SEGMENT, ())],
        mappings={parent.hash: FALSE_ROOT},
    )
    arguments = "--package", f"0x{child.hash.hex()}", "--output", "child.receipt"
    has_receipt = wait_until(lambda: cluster.run_client("receipt", *arguments).status == 0, 20)
    require(has_receipt, "the child is not certified after 20 s")

    cluster.sleep_until(slot + RETENTION_SLOTS + 35)
    cluster.start_nodes([holder])
    wait_until_complete(cluster)
    if not IS_CONTROL:
        refilled = cluster.get_guarantors(1, slot)[0]
        refilled.stop()
        shutil.rmtree(refilled.data_directory)
        cluster.start_nodes([refilled])
        wait_until_complete(cluster)
    for node in colluders:
        node.stop(signal.SIGTERM)
    audit = asyncio.run(run_audit_beside_liars(cluster, colluders))
    require("is_valid" in audit.stdout, f"audit printed no is_valid: {audit.last_error}")
    is_valid = json.loads(audit.stdout)["is_valid"]
    assert not is_valid, f"audit of a false mapping exits with {audit.status} and {is_valid=}"
