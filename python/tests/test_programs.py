"""PVM programs, report checks and the descriptions of packages."""

import asyncio
import sys
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

import pytest
from harness import generate_data, load_program, run_cli

from coreguard import (
    Description,
    Import,
    Journal,
    OutcomeUnknownError,
    Refinement,
    ReportMismatchError,
    UnavailableError,
    WorkError,
)


async def test_description_of_a_pvm_package_agrees_with_the_cli(devnet, client, receipt):
    exporter = receipt.report
    imports = (Import(exporter.segments_root, 7), Import(exporter.package_hash, 2, True))
    program = load_program("hello", payload=b"world")
    package = devnet.build_package(0, b"", program=program, imports=imports)
    submitted = await client.submit_package(package)
    description = await client.describe_package(submitted.guarantee)
    result = run_cli("audit", network=devnet.network_path, package=f"0x{package.hash.hex()}")
    builder = devnet.key.public_key().public_bytes_raw()
    assert description == Description(builder, (*result["programs"],), (b"Hello world",), imports)


async def test_pvm_exports_are_checked_against_the_builders_refinement(devnet, client, tmp_path):
    data = generate_data(5_000)
    exports = [data[:4104], data[4104:]]
    with Journal(tmp_path / "journal") as journal:
        program = load_program("publish", export_count=2)
        submit = partial(client.submit_resumable, devnet.key, 2, data, journal, program=program)
        report = (await submit(report_check=False)).report
        refinement = Refinement(report.digests[0].result, report.digests[0].gas_used, exports)
        check = partial(client.compute_report, refinements=[refinement])
        assert report.is_successful
        assert (await submit(report_check=check)).report == report
        with pytest.raises(ReportMismatchError):
            await submit(
                report_check=partial(
                    check, refinements=[replace(refinement, exports=exports[::-1])]
                )
            )


@pytest.mark.parametrize(
    ("options", "expected"),
    [({"refine_gas": 10}, WorkError.OUT_OF_GAS), ({"export_count": 1}, WorkError.BAD_EXPORTS)],
)
async def test_failed_pvm_program_is_certified_with_its_error(devnet, client, options, expected):
    package = devnet.build_package(1, b"", program=load_program("hello", **options))
    receipt = await client.submit_package(package)
    assert receipt.report.digests[0].result is expected


async def test_bundle_and_input_of_a_pvm_package_are_fetched(devnet, client, receipt, tmp_path):
    exporter, data, program = receipt.report, generate_data(9_000), load_program("hello")
    imports = (Import(exporter.segments_root, 7), Import(exporter.package_hash, 2, True))
    package = devnet.build_package(2, data, program=program, imports=imports)
    guarantee = (await client.submit_package(package)).guarantee
    assert await client.fetch_file(guarantee) == data
    bundle = await client.fetch_bundle(guarantee)
    assert bundle.extrinsics == (data, program.blob)
    assert list(bundle.imports) == await client.fetch_segments(receipt.guarantee, [7, 2])
    options = {"network": devnet.network_path, "package": f"0x{package.hash.hex()}"}
    run_cli("fetch", "bundle", output=tmp_path / "bundle", **options)
    assert bundle.encoding == (tmp_path / "bundle").read_bytes()
    assert (bundle.header.core, bundle.header.imports) == (2, imports)


@pytest.mark.parametrize(
    "options", [{"export_count": 3073}, {"refine_gas": 5_000_000_001}, {"payload": bytes(204_800)}]
)
def test_oversize_program_arguments_are_refused(devnet, options):
    with pytest.raises(ValueError, match="the limit is"):
        devnet.build_package(0, b"", program=load_program("hello", **options))


async def test_callers_report_is_compared_with_the_certified_one(
    devnet, client, published_package, receipt
):
    submit, report = partial(client.submit_package, published_package), receipt.report
    for check in (report, client.compute_report):
        assert (await submit(report_check=check)).report == report
    other = await client.compute_report(devnet.build_package(1, b"other"))
    with pytest.raises(ReportMismatchError) as raised:
        await submit(report_check=other)
    assert (raised.value.receipt.report, raised.value.expected_report) == (report, other)


async def test_failed_report_check_gives_an_unknown_outcome(client, published_package):
    async def raise_unavailable(_):
        raise UnavailableError("no import")

    with pytest.raises(OutcomeUnknownError, match=r"not checked.*no import"):
        await client.submit_package(published_package, report_check=raise_unavailable)


def list_worker_limits():
    """Returns the limits of each child process that runs a PVM program."""
    limits = []
    for children in Path("/proc/self/task").glob("*/children"):
        with suppress(OSError):
            for process in (Path("/proc", each) for each in children.read_text().split()):
                if (process / "comm").read_text() == "coreguard-pvm\n":
                    limits.append(" ".join((process / "limits").read_text().split()))
    return limits


@pytest.mark.skipif(sys.platform != "linux", reason="workers need Linux")
async def test_program_runs_in_a_worker_with_a_memory_limit(devnet, client):
    package = devnet.build_package(0, bytes(10**7), program=load_program("publish", 2437))

    async def compute_reports():
        while True:
            await client.compute_report(package)

    task = asyncio.create_task(compute_reports())
    async with asyncio.timeout(30):
        while not any(f"Max data size {2 << 30}" in each for each in list_worker_limits()):
            await asyncio.sleep(0.001)
    assert task.cancel()
