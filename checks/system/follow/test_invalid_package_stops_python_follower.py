"""Two certified reports of a package that exceeds a limit end every Python follower of the core.

In the control the package is within the limits, and both reports are still false.
"""

import asyncio
from dataclasses import replace

import coreguard_7ca1b54f as old_client
from coreguard_7ca1b54f.limits import MAX_ACCUMULATE_GAS, MAX_REFINE_GAS
from coreguard_7ca1b54f.package import verify_package

from blackbox.wire import parse_hex
from support import IS_CONTROL, require
from support.colluders import run_colluders, save_receipt
from support.followed_reports import follow_with_cli, follow_with_python


def sign_reports(mocks, slot):
    """The package has a guarantor's own key, so no builder takes part."""
    key = next(iter(mocks.keys.values()))
    package = old_client.build_package(mocks.network, key, 0, b"data", anchor_slot=slot)
    header, refine_gas = (
        verify_package(mocks.network, package),
        MAX_REFINE_GAS.to_bytes(8, "little"),
    )
    accumulate_gas = (MAX_ACCUMULATE_GAS + (not IS_CONTROL)).to_bytes(8, "little")
    encoding = package.encoding.replace(refine_gas + bytes(8), refine_gas + accumulate_gas)
    require(encoding != package.encoding, "the gas limits were not found in the package")
    # Only the mocks skip this check.
    return [
        mocks.sign_guarantee(
            replace(package, encoding=encoding),
            old_client.Refinement(b"", 1, [export]),
            header=header,
        )
        for export in (b"first", b"second")
    ]


def test_invalid_package_stops_python_follower(cluster):
    cluster.start(validator_count=9)
    with run_colluders(cluster) as (mocks, slot, run_coroutine):
        for guarantee in sign_reports(mocks, slot):
            run_coroutine(mocks.distribute_guarantee(guarantee))
            cluster.sleep_slots(3)
            run_coroutine(save_receipt(cluster, guarantee))
    cluster.start_nodes(mocks.nodes)
    fields = cluster.submit_file(cluster.create_file(100)).fields
    expected = parse_hex(fields["report_hash"])
    require(expected in follow_with_cli(cluster, slot), "`follow` did not return the next package")
    hashes, error = asyncio.run(follow_with_python(cluster, slot))
    is_returned = expected in hashes
    assert is_returned, f"the builder's next package in Python: {is_returned=}, {error=}"
