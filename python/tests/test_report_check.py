"""The builder's own computation of its report, against honest and colluding guarantors."""

import asyncio
from contextlib import asynccontextmanager, suppress
from dataclasses import replace
from unittest.mock import AsyncMock

import pytest
from harness import generate_data, run_cli, sign_report, start_devnet

from coreguard import (
    SEGMENT_SIZE,
    Client,
    Import,
    InvalidDataError,
    OutcomeUnknownError,
    ReportMismatchError,
    UnavailableError,
    verify_receipt,
)
from coreguard.check import ReportChecker
from coreguard.codec import encode_blob
from coreguard.merkle import split_segments
from coreguard.parent_roots import ParentRoots
from coreguard.refine import compute_roots
from coreguard.search import find_guarantee


@pytest.mark.parametrize("validator_count", [6, 9, 33, 99, 1023])
@pytest.mark.parametrize("export_count", [0, 1, 64, 129])
def test_roots_equal_those_of_the_cli(devnet, tmp_path, validator_count, export_count):
    contents = {
        "bundle": generate_data(5001),
        "exports": generate_data(export_count * SEGMENT_SIZE),
    }
    for name, data in contents.items():
        (tmp_path / name).write_bytes(data)
    result = run_cli("commit", validators=validator_count, **{n: tmp_path / n for n in contents})
    parameters = replace(devnet.network.parameters, validator_count=validator_count)
    roots = compute_roots(parameters, contents["bundle"], split_segments(contents["exports"]))
    assert [f"0x{root.hex()}" for root in roots] == [
        result["erasure_root"],
        result["segments_root"],
    ]


@asynccontextmanager
async def connect_to_colluders(devnet, receipt, field):
    """Yields a client whose guarantors certify a report with one bit of `field` inverted."""
    encoding = receipt.report.encoding.replace(field, field[:-1] + bytes([field[-1] ^ 1]))
    forged = verify_receipt(devnet.network, sign_report(devnet, receipt, encoding))
    replies = {200: [b"\1" + forged.guarantee.encode(), b"\2" + forged.certificate.encode()]}
    indices = devnet.get_guarantor_indices(receipt.report.core)[:2]
    async with devnet.mock_validators(indices, replies) as (network, _), Client(network) as client:
        yield client, forged


@pytest.mark.parametrize("name", ["output", "erasure_root", "segments_root"])
async def test_false_report_is_a_mismatch(devnet, published_package, receipt, name):
    report = receipt.report
    field = encode_blob(report.digests[0].result) if name == "output" else getattr(report, name)
    async with connect_to_colluders(devnet, receipt, field) as (client, forged):
        for options in ({}, {"report_check": report}):
            with pytest.raises(ReportMismatchError) as raised:
                await client.submit_package(published_package, **options)
            assert (raised.value.receipt, raised.value.expected_report) == (forged, report)
        assert await client.submit_package(published_package, report_check=False) == forged


@pytest.mark.parametrize("is_exporter_available", [True, False])
async def test_report_with_imports_is_computed(
    devnet, client, receipt, monkeypatch, is_exporter_available
):
    async def raise_unavailable(*_):
        raise UnavailableError("expired")

    root, package_hash = receipt.report.segments_root, receipt.report.package_hash
    imports = [(root, 130), Import(package_hash, 64, is_by_package=True), (root, 130), (root, 0)]
    package = devnet.build_package(0, bytes([is_exporter_available]), imports=imports)
    if is_exporter_available:
        monkeypatch.setattr(ReportChecker, "_compute_from_bundle", raise_unavailable)
    else:
        monkeypatch.setattr("coreguard.check.fetch_exports", raise_unavailable)
    importer = await client.submit_package(package)
    async with connect_to_colluders(devnet, importer, package_hash + root) as (other_client, _):
        with pytest.raises(ReportMismatchError) as raised:
            await other_client.submit_package(package)
    assert raised.value.expected_report == importer.report


async def test_mapping_of_an_unknown_parent_gives_no_receipt(devnet, client, receipt):
    parent_hash = receipt.report.package_hash
    package = devnet.build_package(0, b"", imports=[Import(parent_hash, 0, is_by_package=True)])
    importer = await client.submit_package(package)
    replies = {200: [b"\1" + importer.guarantee.encode(), b"\2" + importer.certificate.encode()]}
    # Every validator denies the parent.
    replies |= {205: [b"\1"], 247: []}
    indices = range(devnet.network.parameters.validator_count)
    async with devnet.mock_validators(indices, replies) as (network, _), Client(network) as other:
        with pytest.raises(OutcomeUnknownError, match=r"not checked.* is unknown"):
            await other.submit_package(package, timeout_secs=10)


async def test_corrupt_local_data_is_not_blamed_on_guarantors(client, published_package, receipt):
    data = bytes(len(published_package.extrinsic_data))
    with pytest.raises(InvalidDataError, match="extrinsic_data lacks"):
        await client.submit_package(replace(published_package, extrinsic_data=data))


async def test_report_is_checked_after_its_parent_has_been_deleted() -> None:
    with start_devnet(validators=6, slot_ms=500, rotation_slots=6, retention_slots=60) as devnet:
        async with Client(devnet.network) as client:
            parent = (await client.submit_package(devnet.build_package(0, b"parent"))).report
            end_slot = devnet.network.parameters.get_retention_end_slot(parent.anchor_slot)
            await devnet.wait_for_slot(end_slot - 20)
            imports = [Import(parent.package_hash, 0, is_by_package=True)]
            package = devnet.build_package(1, b"child", imports=imports)
            report = (await client.submit_package(package)).report
            await devnet.wait_for_slot(end_slot)
            with suppress(UnavailableError):
                while await client.find_guarantee(parent.package_hash):
                    await asyncio.sleep(0.5)
            assert (await client.submit_package(package)).report == report


async def test_check_waits_for_a_parent_that_is_unknown_at_first(
    devnet, client, receipt, monkeypatch
):
    errors = [UnavailableError("the parent is unknown") for _ in range(3)]

    async def find_late_guarantee(peers, package_hash):
        if errors:
            raise errors.pop()
        return await find_guarantee(peers, package_hash)

    monkeypatch.setattr("coreguard.parent_roots.find_guarantee", find_late_guarantee)
    monkeypatch.setattr(
        "coreguard.parent_roots.fetch_expired_root",
        AsyncMock(side_effect=UnavailableError("unknown")),
    )
    parent = receipt.report
    package = devnet.build_package(
        0, b"early", imports=[Import(parent.package_hash, 0, is_by_package=True)]
    )
    report = (await client.submit_package(package)).report
    assert dict(report.mappings) == {parent.package_hash: parent.segments_root}


@pytest.fixture
def unconfirmed_parents(monkeypatch):
    """Makes lookups and shard reads of parents fail, as if only their signers held them."""
    for name in [
        "parent_roots.find_guarantee",
        "parent_roots.fetch_expired_root",
        "bundle.fetch_bundle",
    ]:
        monkeypatch.setattr(
            f"coreguard.{name}", AsyncMock(side_effect=UnavailableError("too few holders"))
        )


@pytest.mark.usefixtures("unconfirmed_parents")
async def test_parents_that_too_few_validators_hold_are_refined(devnet, client):
    parent = (await client.submit_package(devnet.build_package(0, b"unconfirmed"))).report
    for data in [b"child", b"grandchild"]:
        imports = [Import(parent.package_hash, 0, is_by_package=True)]
        report = (
            await client.submit_package(devnet.build_package(0, data, imports=imports))
        ).report
        assert dict(report.mappings) == {parent.package_hash: parent.segments_root}
        parent = report


@pytest.mark.usefixtures("unconfirmed_parents")
async def test_invented_report_of_a_parent_gives_no_root(devnet, client, monkeypatch):
    receipt = await client.submit_package(devnet.build_package(0, b"invented"))
    encoding = receipt.report.encoding.replace(receipt.report.segments_root, bytes(32))
    forged = verify_receipt(devnet.network, sign_report(devnet, receipt, encoding))
    guarantees, hashes = [forged.guarantee], [receipt.report.package_hash]
    monkeypatch.setattr(
        "coreguard.parent_roots.request_guarantees", AsyncMock(return_value=guarantees)
    )
    with pytest.raises(UnavailableError, match="too few holders"):
        await ParentRoots(client._peers, should_refine=True).fetch_mappings(hashes)
    guarantees.append(receipt.guarantee)
    mappings = await ParentRoots(client._peers, should_refine=True).fetch_mappings(hashes)
    assert list(mappings.values()) == [receipt.report.segments_root]


@pytest.mark.xfail(raises=UnavailableError, strict=True, reason="a known issue in the README")
@pytest.mark.usefixtures("unconfirmed_parents")
async def test_root_of_an_uncertified_parent_outlasts_its_bundle(devnet, client, monkeypatch):
    parent = (await client.submit_package(devnet.build_package(0, b"evicted"))).report
    monkeypatch.setattr(
        "coreguard.parent_roots.fetch_cached_bundle",
        AsyncMock(side_effect=UnavailableError("evicted")),
    )
    roots = ParentRoots(client._peers, should_refine=True)
    assert await roots.fetch_mappings([parent.package_hash]) == {
        parent.package_hash: parent.segments_root
    }
