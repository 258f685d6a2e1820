"""A program within every documented limit exceeds the 1 GiB limit of an interpreting worker.

It runs four inner machines, allocates and frees 250 MiB of their pages, and then grows its heap to
250 MiB. In the control it does not allocate and free the inner pages.
"""

import json
import subprocess
from pathlib import Path

from support import BINARY, IS_CONTROL, SetupError
from support.pvm import (
    A0,
    call_host,
    encode_code,
    encode_immediate,
    encode_program,
    load_immediate,
    return_output,
)

FALLTHROUGH, TRAP = b"\1", b"\0"
FRAME_ADDRESS, CODE_ADDRESS = 0x20000, 0x21000
PAGE_COUNT = 64_000


def build_inputs():
    """Returns the program and its extrinsic, which has the code of the inner machines."""
    machines = [encode_code([FALLTHROUGH] * (2**bits + 8) + [TRAP]) for bits in (21, 20, 18, 17)]
    extrinsic = b"".join(machines)
    code, address = call_host(2, CODE_ADDRESS, 0, len(extrinsic), 4, 0), CODE_ADDRESS
    for handle, machine in enumerate(machines):
        code += call_host(9, address, len(machine), 0)
        code += [load_immediate(A0, 10**9), bytes([62, A0]) + encode_immediate(FRAME_ADDRESS)]
        code += call_host(13, handle, FRAME_ADDRESS)
        address += len(machine)
    if not IS_CONTROL:
        code += call_host(12, 0, 32, PAGE_COUNT, 2) + call_host(12, 0, 32, PAGE_COUNT - 100, 0)
    last_word = FRAME_ADDRESS + PAGE_COUNT * 4096 - 8
    code += [*call_host(1, 32 + PAGE_COUNT), bytes([33, 4]) + encode_immediate(last_word) + b"\7"]
    code = [FALLTHROUGH] * 3_540_000 + code + return_output(last_word, 8)
    return encode_program(encode_code(code), heap_pages=1000), extrinsic


def test_legal_program_exceeds_worker_memory(directory):
    results = {}
    for name, contents in zip(["program.jam", "extrinsic"], build_inputs(), strict=False):
        Path(directory, name).write_bytes(contents)
    for backend in ["compiler", "interpreter"]:
        run = subprocess.run(
            [
                BINARY,
                "run",
                "--json",
                "--program",
                f"{directory}/program.jam",
                "--file",
                f"{directory}/extrinsic",
            ],
            env={"POLKAVM_BACKEND": backend},
            capture_output=True,
            text=True,
            timeout=120,
        )
        fields = json.loads(run.stdout or "{}")
        results[backend] = (fields.get("result"), fields.get("gas_used"))
        print(backend, results[backend], run.stderr.strip()[-300:])
    if results["compiler"][0] is None:
        raise SetupError("the recompiler gave no result")
    assert results["compiler"] == results["interpreter"], (
        f"result and gas_used by backend: {results}"
    )
