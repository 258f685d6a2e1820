"""Correctly signed reports at and beyond each limit. This package and the CLI must agree on all."""

import subprocess
from contextlib import suppress
from functools import partial

import pytest
from harness import build_command, sign_report

from coreguard import (
    Client,
    InvalidDataError,
    UnavailableError,
    WorkError,
    verify_receipt,
)
from coreguard.codec import encode_blob, encode_compact, encode_int, encode_list


def encode_digest(
    accumulate_gas=0, output_size=0, imports=0, extrinsics=0, extrinsic_size=0, exports=0
):
    load = b"".join(map(encode_compact, (0, imports, extrinsics, extrinsic_size, exports)))
    result = b"\0" + encode_blob(bytes(output_size))
    return bytes(4 + 32 + 32) + encode_int(accumulate_gas, 8) + result + load


def encode_report(
    base,
    bundle_length=1000,
    export_count=0,
    prerequisites=(),
    mappings=(),
    auth_gas=0,
    auth_output_size=0,
    digests=({},),
):
    """Returns a report with the core and anchor of `base`. Dependencies are given as one byte."""
    return b"".join(
        [
            base.package_hash + encode_int(bundle_length, 4),
            base.erasure_root + encode_int(base.shard_count, 2),
            base.segments_root + encode_int(export_count, 2),
            base.anchor + encode_int(base.anchor_slot, 4) + bytes(4 * 32 + 4),
            encode_list(bytes([byte]) * 32 for byte in prerequisites),
            encode_compact(base.core) + bytes(32) + encode_compact(auth_gas),
            encode_blob(bytes(auth_output_size)),
            encode_list(bytes([byte]) * 64 for byte in mappings),
            encode_list(encode_digest(**fields) for fields in digests),
        ]
    )


def list_accepting_verifiers(devnet, receipt, fields):
    contents = sign_report(devnet, receipt, encode_report(receipt.report, **fields))
    (path := devnet.directory / "signed.receipt").write_bytes(contents)
    command = build_command("verify", path, network=devnet.network_path)
    verifiers = [] if subprocess.run(command, timeout=60).returncode else ["cli"]
    with suppress(InvalidDataError):
        verify_receipt(devnet.network, contents)
        verifiers.append("python")
    return verifiers


def split_over_digests(name, total):
    return {"digests": [{name: total - 1}, {name: 1}]}


# The last valid value, the first invalid one, and the fields of a report with a given value.
LIMITS = {
    "min_digests": (1, 0, lambda count: {"digests": [{}] * count}),
    "max_digests": (16, 17, lambda count: {"digests": [{}] * count}),
    "min_bundle": (1, 0, lambda size: {"bundle_length": size}),
    "max_bundle": (13_904_950, 13_904_951, lambda size: {"bundle_length": size}),
    "exports": (3072, 3073, lambda n: {"export_count": n, **split_over_digests("exports", n)}),
    "export_sum_above": (5, 6, lambda n: {"export_count": 5, **split_over_digests("exports", n)}),
    "export_sum_below": (5, 4, lambda n: {"export_count": 5, **split_over_digests("exports", n)}),
    "prerequisites": (8, 9, lambda count: {"prerequisites": range(count)}),
    "dependencies": (8, 9, lambda n: {"prerequisites": range(4), "mappings": range(4, n)}),
    "prerequisite_order": (2, 1, lambda byte: {"prerequisites": [1, byte]}),
    "mapping_order": (2, 0, lambda byte: {"mappings": [1, byte]}),
    "auth_gas": (50_000_000, 50_000_001, lambda gas: {"auth_gas": gas}),
    "output": (
        49_152,
        49_153,
        lambda n: {"auth_output_size": 1, "digests": [{"output_size": n - 1}]},
    ),
    "accumulate_gas": (10_000_000, 10_000_001, partial(split_over_digests, "accumulate_gas")),
    "imports": (3072, 3073, partial(split_over_digests, "imports")),
    "extrinsics": (128, 129, partial(split_over_digests, "extrinsics")),
    "extrinsic_size": (13_791_360, 13_791_361, partial(split_over_digests, "extrinsic_size")),
}


@pytest.mark.parametrize(("valid", "invalid", "get_fields"), LIMITS.values(), ids=list(LIMITS))
def test_report_limit(devnet, receipt, valid, invalid, get_fields):
    assert list_accepting_verifiers(devnet, receipt, get_fields(valid)) == ["cli", "python"]
    assert list_accepting_verifiers(devnet, receipt, get_fields(invalid)) == []


async def test_failed_program_is_visible_in_its_receipt(devnet, client, receipt, monkeypatch):
    monkeypatch.setattr("coreguard.package._REFINE_GAS", 1)
    failed_receipt = await client.submit_package(devnet.build_package(0, bytes(1000)))
    report = verify_receipt(devnet.network, failed_receipt.encode()).report
    assert (receipt.report.is_successful, report.is_successful) == (True, False)
    assert report.digests[0].result is WorkError.OUT_OF_GAS
    with pytest.raises(InvalidDataError, match="failed with OUT_OF_GAS"):
        await client.fetch_file(failed_receipt.guarantee)


async def test_lookup_returns_neither_of_two_conflicting_reports(devnet, receipt):
    contents = sign_report(devnet, receipt, encode_report(receipt.report))
    guarantees = [verify_receipt(devnet.network, contents).guarantee, receipt.guarantee]
    replies = {205: [b"\0" + encode_list(guarantee.encode() for guarantee in guarantees)]}
    async with devnet.mock_validators(range(9), replies) as (network, _), Client(network) as client:
        with pytest.raises(UnavailableError, match="conflicting reports"):
            await client.find_guarantee(receipt.report.package_hash)
