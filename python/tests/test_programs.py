"""PVM programs, and the descriptions of packages."""

from dataclasses import replace
from functools import partial
from pathlib import Path

import pytest
from harness import BINARY, generate_data, run_cli

from coreguard import (
    Client,
    Description,
    Import,
    InvalidDataError,
    Journal,
    OutcomeUnknownError,
    Program,
    Reason,
    Refinement,
    RejectedError,
    ReportMismatchError,
    WorkError,
)
from coreguard.bundle import verify_bundle
from coreguard.erasure import encode_shards


def load_program(name, export_count=0, **options):
    path = Path(__file__).parents[2] / f"programs/blobs/{name}.jam"
    return Program(path.read_bytes(), export_count, **options)


async def test_description_of_a_pvm_package_agrees_with_the_cli(devnet, client, receipt):
    exporter = receipt.report
    imports = (Import(exporter.segments_root, 7), Import(exporter.package_hash, 2, True))
    program = load_program("hello", payload=b"world")
    package = devnet.build_package(0, b"", program=program, imports=imports)
    submitted = await client.submit_package(package, report_check=False)
    description = await client.describe_package(submitted.guarantee)
    result = run_cli("audit", network=devnet.network_path, package=f"0x{package.hash.hex()}")
    builder = devnet.key.public_key().public_bytes_raw()
    assert description == Description(builder, (*result["programs"],), (b"Hello world",), imports)


async def test_package_whose_report_cannot_be_checked_is_not_sent(devnet, client, tmp_path):
    program = load_program("hello", payload=b"unchecked")
    with pytest.raises(ValueError, match="report_check is True"):
        await client.submit_package(devnet.build_package(0, b"", program=program))
    with Journal(tmp_path / "journal") as journal:
        with pytest.raises(ValueError, match="report_check is True"):
            await client.submit_resumable(devnet.key, 0, b"", journal, program=program)
        assert not journal.entries


async def test_description_is_rebuilt_from_shards_without_guarantors(devnet, receipt):
    async with (
        devnet.mock_validators(devnet.get_guarantor_indices(1), {247: [], 138: []}) as (network, _),
        Client(network) as client,
    ):
        description = await client.describe_package(receipt.guarantee)
    assert description.builder == devnet.key.public_key().public_bytes_raw()
    assert (description.programs, description.imports) == (("publish",), ())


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
    receipt = await client.submit_package(package, report_check=False)
    assert receipt.report.digests[0].result is expected


async def test_false_refusals_do_not_reject_a_permitted_pvm_program(devnet):
    package = devnet.build_package(1, b"", program=load_program("hello", payload=b"refused"))
    replies = {200: [bytes([3, Reason.UNKNOWN_CODE, 0, 0, 0, 0])], 209: []}
    async with (
        devnet.mock_validators(devnet.get_guarantor_indices(1)[:2], replies) as (network, _),
        Client(network) as client,
    ):
        with pytest.raises(OutcomeUnknownError):
            await client.submit_package(package, report_check=False)


@pytest.mark.parametrize(
    "options", [{"export_count": 3073}, {"refine_gas": 5_000_000_001}, {"payload": bytes(204_800)}]
)
async def test_oversize_program_arguments_are_rejected(devnet, client, options):
    package = devnet.build_package(0, b"", program=load_program("hello", **options))
    with pytest.raises(RejectedError, match="OVERSIZE"):
        await client.submit_package(package, report_check=False)


async def test_bundle_and_input_of_a_pvm_package_are_fetched(devnet, client, receipt, tmp_path):
    exporter, data, program = receipt.report, generate_data(9_000), load_program("hello")
    imports = (Import(exporter.segments_root, 7), Import(exporter.package_hash, 2, True))
    package = devnet.build_package(2, data, program=program, imports=imports)
    guarantee = (await client.submit_package(package, report_check=False)).guarantee
    assert await client.fetch_file(guarantee) == data
    bundle = await client.fetch_bundle(guarantee)
    assert bundle.extrinsics == (data, program.blob)
    assert list(bundle.imports) == await client.fetch_segments(receipt.guarantee, [7, 2])
    options = {"network": devnet.network_path, "package": f"0x{package.hash.hex()}"}
    run_cli("fetch", "bundle", output=tmp_path / "bundle", **options)
    assert bundle.encoding == (tmp_path / "bundle").read_bytes()
    for offset in (0, len(package.encoding), -1):
        damaged = bytearray(bundle.encoding)
        damaged[offset] ^= 1
        with pytest.raises(InvalidDataError):
            verify_bundle(client.network, guarantee.report, bytes(damaged))


async def test_import_beyond_the_exports_is_rejected(devnet, client, receipt):
    report = receipt.report
    for core, source in enumerate([report.segments_root, report.package_hash]):
        imports = [Import(source, index, bool(core)) for index in (report.export_count, 0)]
        with pytest.raises(RejectedError, match="has no segment 131"):
            await client.submit_package(devnet.build_package(core, b"data", imports=imports))


async def test_false_refusals_do_not_reject_an_existing_import(devnet, receipt):
    package = devnet.build_package(1, b"data", imports=[(receipt.report.segments_root, 130)])
    replies = {200: [bytes([3, Reason.INDEX_OUT_OF_RANGE, 0, 0, 0, 0])], 209: []}
    async with (
        devnet.mock_validators(devnet.get_guarantor_indices(1)[:2], replies) as (network, _),
        Client(network) as client,
    ):
        with pytest.raises(OutcomeUnknownError):
            await client.submit_package(package)


async def test_binary_computes_the_certified_report(devnet, published_package, receipt):
    async with Client(devnet.network, binary=BINARY) as client:
        assert await client.compute_report(published_package) == receipt.report


async def test_bundle_whose_encoding_has_another_erasure_root_is_rejected(
    client, receipt, monkeypatch
):
    def encode_other_parity(*arguments):
        *shards, last = encode_shards(*arguments)
        return [*shards, last ^ 1]

    await client.fetch_bundle(receipt.guarantee)
    monkeypatch.setattr("coreguard.refine.encode_shards", encode_other_parity)
    with pytest.raises(InvalidDataError, match="not one encoding"):
        await client.fetch_bundle(receipt.guarantee)
