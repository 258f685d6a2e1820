"""One certified false report permanently stops every follower of the example rollup.

Two guarantors sign a report that names the sequencer, the ledger program and the next height.
They do not have the sequencer's key. With --control it names another builder.
"""

import sys
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

import coreguard
from coreguard.crypto import parse_hash
from coreguard.package import compute_authorizer_hash, verify_package
from disputes.colluders import run_colluders, save_receipt
from harness import BINARY, IS_CONTROL, require, run_script

ROLLUP = Path(BINARY).parent / "examples/rollup"
LEDGER_PATH = Path(__file__).resolve().parents[3] / "programs/blobs/ledger.jam"


def sign_false_block(mocks, slot, sequencer, height):
    key, program = next(iter(mocks.keys.values())), coreguard.Program(LEDGER_PATH.read_bytes(), 1)
    package = coreguard.build_package(mocks.network, key, 0, b"", program=program, anchor_slot=slot)
    header = verify_package(mocks.network, package)
    if not IS_CONTROL:
        header = replace(header, authorizer_hash=compute_authorizer_hash(0, parse_hash(sequencer)))
    with patch("coreguard.package.verify_package", return_value=header):
        refinement = coreguard.Refinement(height.to_bytes(8, "little"), 1, [b"state"])
        return mocks.sign_guarantee(package, refinement)


def run_scenario(cluster):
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
    return statuses[-1] != 0, f"a follower of 5 correct blocks and its restart: {statuses=}"


run_script(run_scenario)
