"""One certified false report permanently stops every follower of the example rollup.

Two guarantors sign a report that names the sequencer, the ledger program and the next height. They
do not have the sequencer's key. In the control it names another builder.
"""

from dataclasses import replace
from pathlib import Path

import coreguard_7ca1b54f as old_client
from coreguard_7ca1b54f.package import compute_authorizer_hash, verify_package

from blackbox.wire import parse_hex
from support import BINARY, IS_CONTROL, get_program_path, require
from support.colluders import run_colluders, save_receipt

ROLLUP = Path(BINARY).parent / "examples/rollup"
LEDGER_PATH = get_program_path("ledger")


def sign_false_block(mocks, slot, sequencer, height):
    key, program = next(iter(mocks.keys.values())), old_client.Program(LEDGER_PATH.read_bytes(), 1)
    package = old_client.build_package(
        mocks.network, key, 0, b"", program=program, anchor_slot=slot
    )
    header = verify_package(mocks.network, package)
    if not IS_CONTROL:
        header = replace(header, authorizer_hash=compute_authorizer_hash(0, parse_hex(sequencer)))
    refinement = old_client.Refinement(height.to_bytes(8, "little"), 1, [b"state"])
    return mocks.sign_guarantee(package, refinement, header=header)


def test_false_report_stops_rollup_follower(cluster):
    cluster.start(validator_count=9)
    sequencer = cluster.builders[0]["ed25519"]
    command = [ROLLUP, "--network", "network.json", "--core", 0]

    def run_sequencer(block_count):
        arguments = ["--key", "builder-0.key", "--dir", "rollup", "--blocks", block_count]
        result = cluster.run_process([*command, *arguments])
        require(result.status == 0, f"the sequencer failed: {result.last_error}")

    run_sequencer(2)
    with run_colluders(cluster) as (mocks, slot, run_coroutine):
        guarantee = sign_false_block(mocks, slot, sequencer, 3)
        run_coroutine(mocks.distribute_guarantee(guarantee))
        cluster.sleep_slots(3)
        run_coroutine(save_receipt(cluster, guarantee))
    cluster.start_nodes(mocks.nodes)
    run_sequencer(5)
    statuses = []
    for _ in range(2):
        arguments = ["--follow", sequencer, "--dir", "follower", "--blocks", 5]
        result = cluster.run_process([*command, *arguments], timeout_secs=40)
        print(f"{len(result.stdout.splitlines())} blocks: {result.stderr.splitlines()[:1]}")
        statuses.append(result.status)
    assert statuses[-1] == 0, f"a follower of 5 correct blocks and its restart: {statuses=}"
