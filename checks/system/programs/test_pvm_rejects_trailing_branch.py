"""Valid Gray Paper 0.8.0 code is `Panic` if its last instruction is a branch that never runs.

docs/programs.md lists only `fallthrough` as a malformed end. The control ends in `trap`.
"""

from support import IS_CONTROL
from support.pvm import encode_code, encode_program, return_output

TRAP, BRANCH_EQ_TO_ITSELF = b"\0", bytes([170, 0])


def test_pvm_rejects_trailing_branch(cluster):
    cluster.start()
    instructions = [*return_output(0, 0), TRAP if IS_CONTROL else BRANCH_EQ_TO_ITSELF]
    (cluster.directory / "program.jam").write_bytes(encode_program(encode_code(instructions)))
    path = cluster.create_file(1)
    result = cluster.submit_file(path, "--program", "program.jam", "--export-count", 0)
    assert '"results":["Ok"]' in result.stdout, result.stderr[-300:]
