"""An uncertified second report whose bundle cannot be rebuilt disables Python's read by hash."""

from blackbox.wire import encode_list
from support import IS_CONTROL
from support.colluders import (
    list_failed_reads,
    run_colluders,
    save_receipt,
    sign_importer,
    submit_parent,
)


def install_handlers(mocks, guarantees):
    """The mocks claim to hold the ascending `guarantees`, and refuse CE 138."""
    package_hash = guarantees[0].report.package_hash

    async def answer_survey(stream):
        is_match = package_hash in await stream.read_message()
        positions = [each.report.position.encode() for each in guarantees]
        stream.write_messages([encode_list(positions * is_match)])

    mocks.handlers |= {225: answer_survey}


def test_withheld_bundle_disables_python_read(cluster):
    cluster.start(validator_count=9)
    parent_hash, parent_data = submit_parent(cluster)
    with run_colluders(cluster) as (mocks, slot, run_coroutine):
        correct = sign_importer(mocks, slot, parent_hash, parent_data)
        # R - 1 honest holders and the two colluders are more than a third.
        forged = sign_importer(mocks, slot, parent_hash, b"false parent", mocks.real_nodes[:3])
        guarantees = [correct] if IS_CONTROL else [correct, forged]
        install_handlers(mocks, sorted(guarantees, key=lambda each: each.report.position))
        for guarantee in guarantees:
            run_coroutine(mocks.distribute_guarantee(guarantee))
            cluster.sleep_slots(3)
        run_coroutine(save_receipt(cluster, correct))
        # The anchor slot closes meanwhile.
        cluster.sleep_until(slot + 40)
        failures = list_failed_reads(cluster, correct.report)
    assert not failures, (
        f"reads that fail for a package with a correct, certified report: {failures}"
    )
