"""Programs that do not run in a plain interpreter: patched by gevent, bundled or embedded."""

import sys

import pytest
from harness import ROOT

SUBMITTER = f"""
from pathlib import Path

async def main():
    program = Program(Path("{ROOT}/programs/blobs/hello.jam").read_bytes(), export_count=0)
    package = build_package(network, key, 0, b"", program=program)
    async with Client(network) as client:
        print((await client.compute_report(package)).is_successful)

asyncio.run(main())
"""


def test_client_works_after_gevent_has_patched_the_process(devnet):
    result = devnet.run_script("from gevent import monkey; monkey.patch_all()" + SUBMITTER)
    assert result.stdout == "True\n", result.stderr


@pytest.mark.skipif(sys.platform != "linux", reason="workers need Linux")
@pytest.mark.parametrize(
    "setup",
    [
        "sys.frozen, sys.executable = True, '/bin/false'",
        "sys.executable = '/bin/false'",
        "sys.executable = None",
    ],
)
def test_pvm_worker_needs_no_interpreter_executable(devnet, setup):
    result = devnet.run_script(setup + SUBMITTER)
    assert result.stdout == "True\n", result.stderr
