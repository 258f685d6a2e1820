"""Uncertified reports whose bundles cannot be rebuilt disable imports by a package hash."""

import asyncio

from blackbox.wire import encode_list
from support import IS_CONTROL
from support.colluders import run_colluders, save_receipt, sign_importer, submit_parent

FORGERY_COUNT = 1 if IS_CONTROL else 24


def install_handlers(mocks, guarantees):
    """The mocks claim to hold the ascending `guarantees`, and never answer CE 138."""
    package_hash = guarantees[0].report.package_hash

    async def answer_survey(stream):
        is_match = package_hash in await stream.read_message()
        positions = [each.report.position.encode() for each in guarantees]
        stream.write_messages([encode_list(positions * is_match)])

    async def withhold_reply(stream):
        await asyncio.sleep(10)

    mocks.handlers |= {138: withhold_reply, 225: answer_survey}


def test_withheld_bundles_disable_import(cluster):
    cluster.start(validator_count=9)
    parent_hash, parent_data = submit_parent(cluster)
    with run_colluders(cluster) as (mocks, slot, run_coroutine):
        correct = sign_importer(mocks, slot, parent_hash, parent_data)
        # R - 1 honest holders and the two colluders are more than a third.
        guarantees = [correct] + [
            sign_importer(mocks, slot, parent_hash, b"false %d" % index, mocks.real_nodes[:3])
            for index in range(FORGERY_COUNT)
        ]
        install_handlers(mocks, sorted(guarantees, key=lambda each: each.report.position))
        for guarantee in guarantees:
            run_coroutine(mocks.distribute_guarantee(guarantee))
            cluster.sleep_slots(0.2)
        cluster.sleep_slots(2)
        run_coroutine(save_receipt(cluster, correct))
        # The anchor slot closes meanwhile.
        cluster.sleep_until(slot + 40)
        options = ["--import-package", f"0x{correct.report.package_hash.hex()}:0"]
        result = cluster.submit_file(cluster.create_file(100), *options, core=1)
    assert result.status == 0, f"the import exits with {result.status}: {result.last_error}"
