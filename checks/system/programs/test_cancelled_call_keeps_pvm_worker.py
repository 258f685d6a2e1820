"""A cancelled Python call leaves its PVM worker running, and later submissions then time out.

The client has one CPU, so `Pool::Long` has one thread. In the control, the program has little gas,
so it ends before the cancellation.
"""

import json
import os

from support import IS_CONTROL, require
from support.pvm import call_host, encode_code, encode_immediate, encode_program

REFINE_GAS = 10**7 if IS_CONTROL else 5 * 10**9
FALLTHROUGH, TRAP, JUMP = b"\1", b"\0", b"\x28"
CLIENT_SOURCE = """
import asyncio, contextlib, json, os, sys
from pathlib import Path

os.sched_setaffinity(0, [int(sys.argv[2])])
import coreguard


def list_worker_ids():
    paths = Path("/proc/self/task").glob("*/children")
    return [worker_id for path in paths for worker_id in path.read_text().split()]


async def main():
    network, key = coreguard.Network.load("network.json"), coreguard.load_key("builder-0.key")
    blob = Path("program.jam").read_bytes()
    program = coreguard.Program(blob, export_count=0, refine_gas=int(sys.argv[1]))
    async with coreguard.Client(network) as client:
        package = coreguard.build_package(network, key, 0, b"", program=program)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(client.submit_package(package), 2)
        await asyncio.sleep(1)
        worker_ids, error = list_worker_ids(), None
        try:
            package = coreguard.build_package(network, key, 1, b"block")
            await client.submit_package(package, timeout_secs=8)
        except coreguard.CoreguardError as exception:
            error = repr(exception)
    print(json.dumps({"worker_ids": worker_ids, "error": error}))


asyncio.run(main())
"""


def build_program():
    """Returns a program that zeroes 64 MiB of an inner machine until its gas is exhausted."""
    inner_code, loop = encode_code([TRAP]), call_host(12, 0, 32, 16_384, 2)
    jump_back = JUMP + encode_immediate(-sum(map(len, loop)))
    instructions = [*call_host(9, 0x10000, len(inner_code), 0), FALLTHROUGH, *loop, jump_back]
    return encode_program(encode_code(instructions), ro_data=inner_code)


def test_cancelled_call_keeps_pvm_worker(cluster):
    cluster.start(slot_ms=2000)
    (cluster.directory / "program.jam").write_bytes(build_program())
    result = cluster.run_python(CLIENT_SOURCE, REFINE_GAS, max(os.sched_getaffinity(0)))
    require(result.status == 0, f"the client exited with {result.status}: {result.stderr[-600:]}")
    assert json.loads(result.stdout) == {"worker_ids": [], "error": None}
