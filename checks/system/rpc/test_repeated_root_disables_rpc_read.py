"""`fetchSegments` must return a certified package's exports although a false report has its root.

Two colluding guarantors of nine validators have a later report certified that states the root, with
the shards of other data. The control's report states the root of that other data. Caches are
off, because a guarantor of the false report may still have the file's exports in its cache.
"""

import asyncio
import base64
import dataclasses
import os

import coreguard_7ca1b54f as old_client
from coreguard_7ca1b54f.codec import decode_exact
from coreguard_7ca1b54f.report import Report

from support import IS_CONTROL
from support.colluders import run_colluders
from support.forged_reports import build_package, build_refinement


def sign_false_report(cluster, mocks, slot, segments_root):
    """Returns a guarantee whose shards encode other data than `segments_root` commits to."""
    data = os.urandom(100)
    package = build_package(cluster, 0, data, anchor_slot=slot)
    guarantee = mocks.sign_guarantee(package, build_refinement(data))
    if IS_CONTROL:
        return guarantee
    encoding = guarantee.report.encoding.replace(guarantee.report.segments_root, segments_root)
    report = decode_exact(encoding, Report.read)
    message = b"jam_guarantee" + report.hash
    signatures = sorted((index, key.sign(message)) for index, key in mocks.keys.items())
    return dataclasses.replace(guarantee, report=report, signatures=tuple(signatures))


async def collect_receipt(cluster, guarantee):
    async with old_client.Client(cluster.load_network()) as client:
        return await client.collect_receipt(guarantee)


def test_repeated_root_disables_rpc_read(cluster):
    cluster.start(
        validator_count=9,
        prepare_nodes=lambda nodes: [node.write_config("cache_mib = 0") for node in nodes],
    )
    path = cluster.create_file(100)
    root_text = cluster.submit_file(path, core=1).fields["segments_root"]
    root, segment = bytes.fromhex(root_text[2:]), path.read_bytes().ljust(4104, b"\0")
    with run_colluders(cluster) as (mocks, slot, run_coroutine):
        guarantee = sign_false_report(cluster, mocks, slot, root)
        run_coroutine(mocks.distribute_guarantee(guarantee))
        cluster.sleep_slots(3)
        receipt = asyncio.run(collect_receipt(cluster, guarantee))
        honest_nodes = mocks.real_nodes
    (cluster.directory / "later.receipt").write_bytes(receipt.encode())
    arguments = ["--receipt", "later.receipt", "--output", "later.proof"]
    cluster.run_client("proof", *arguments, timeout_secs=40).require_success()
    arguments = ["--segments-root", root_text, "--output", "segments"]
    cluster.run_client("fetch", "segments", *arguments).require_success()

    parameters = base64.b64encode(root).decode(), [0]
    replies = [
        node.call_rpc("fetchSegments", *parameters, timeout_secs=130) for node in honest_nodes[:3]
    ]
    expected = [base64.b64encode(segment).decode()]
    errors = [reply.get("error") for reply in replies if reply.get("result") != expected]
    assert not errors, f"{len(errors)} of {len(replies)} validators fail: {errors[0]}"
