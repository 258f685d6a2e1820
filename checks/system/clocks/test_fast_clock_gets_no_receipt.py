"""A reader whose clock is ahead gets no receipt of a retained package, from either client."""

import pytest

from support import IS_CONTROL, require

CLOCK_OFFSET_SECS = 0 if IS_CONTROL else 300
PYTHON_SOURCE = """
import asyncio, pathlib, sys, coreguard
async def main():
    network = coreguard.Network.load("network.json")
    receipt = coreguard.verify_receipt(network, pathlib.Path(sys.argv[1]).read_bytes())
    async with coreguard.Client(network) as client:
        await client.collect_receipt(receipt.guarantee)
asyncio.run(main())
"""


@pytest.mark.ci
def test_fast_clock_gets_no_receipt(cluster):
    cluster.start(epoch_slots=20, retention_slots=200)
    path = cluster.create_file(9_000)
    package = cluster.submit_file(path).fields
    selection, clock = ["--package", package["package_hash"]], CLOCK_OFFSET_SECS
    results = {
        "CLI": cluster.run_client("receipt", *selection, clock_offset_secs=clock),
        "Python": cluster.run_python(PYTHON_SOURCE, f"{path}.receipt", clock_offset_secs=clock),
    }
    read = cluster.run_client(
        "fetch", "file", *selection, "--output", "copy", clock_offset_secs=clock
    )
    require(read.status == 0, f"the read failed too: {read.last_error}")
    require(cluster.run_client("receipt", *selection).status == 0, "a correct clock fails too")
    errors = {name: result.last_error for name, result in results.items() if result.status != 0}
    assert not errors, f"{len(errors)} of 2 clients got no receipt: {errors}"
