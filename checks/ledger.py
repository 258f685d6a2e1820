"""Runs the example ledger for 100 blocks on a devnet, and kills and restarts its processes.

    cargo build --release --workspace --bin coreguard --example rollup
    python3 checks/ledger.py target/release

Each round kills a sequencer, the follower or a third of the validators less one, with SIGKILL.
With `--sequencers 2`, two sequencers race on every parent. A second follower starts at the end.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

BLOCK_COUNT = 100
TIMEOUT_SLOTS = 1_000
NETWORK = "--network net/network.json"


class Run:
    """The processes of one run, by name. Each logs to NAME.log in `directory`."""

    def __init__(self, binaries: Path, directory: Path) -> None:
        self.binaries, self.directory = binaries, directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def parse_command(self, line: str) -> list[str]:
        program, *arguments = line.split()
        return [str(self.binaries / program), *arguments]

    def start_process(self, name: str, line: str) -> None:
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                self.parse_command(line), cwd=self.directory, stdout=log, stderr=log
            )

    def kill_process(self, name: str) -> None:
        if process := self.processes.pop(name, None):
            process.kill()
            process.wait()
        else:  # A validator that the devnet started.
            os.kill(int(self.read_file(f"net/{name}/pid")), signal.SIGKILL)

    def is_running(self, name: str) -> bool:
        if status := self.processes[name].poll():
            sys.exit(f"{name} exited with status {status}:\n{self.read_file(f'{name}.log')}")
        return status is None

    def run_command(self, line: str) -> Any:
        command = self.parse_command(f"coreguard {line} --json")
        return json.loads(subprocess.check_output(command, cwd=self.directory))

    def read_file(self, name: str) -> str:
        return (self.directory / name).read_text()


def run_ledger(
    run: Run, validator_count: int, slot_ms: int, sequencers: list[str], rng: random.Random
) -> Counter[str]:
    """Returns the number of kills of each kind of process."""
    options = f"--dir net --validators {validator_count} --slot-ms {slot_ms}"
    run.start_process("devnet", f"coreguard devnet {options}")
    while run.is_running("devnet") and "\nready" not in "\n" + run.read_file("devnet.log"):
        time.sleep(0.1)
    builder = run.run_command("show-key --key net/builder.key")["ed25519"]
    rollup = f"examples/rollup {NETWORK} --core 0 --blocks {BLOCK_COUNT}"
    roles = {
        name: f"{rollup} --dir {name} --key net/builder.key --seed {index}"
        for index, name in enumerate(sequencers)
    }
    roles["follower"] = f"{rollup} --dir follower --follow {builder}"
    validators = [
        (f"validator-{index}", f"coreguard node --config net/validator-{index}/config.toml")
        for index in range(validator_count)
    ]
    for name, line in roles.items():
        run.start_process(name, line)

    kill_counts = Counter[str]()
    deadline = time.monotonic() + TIMEOUT_SLOTS * slot_ms / 1_000
    while running_roles := list(filter(run.is_running, roles)):
        if time.monotonic() > deadline:
            logs = "".join(run.read_file(f"{name}.log") for name in running_roles)
            sys.exit(f"{running_roles} did not finish within {TIMEOUT_SLOTS} slots:\n{logs}")
        kind = rng.choice([*running_roles, "validator"])
        if kind == "validator":
            targets, max_down_slots = rng.sample(validators, validator_count // 3 - 1), 8
        else:
            targets, max_down_slots = [(kind, roles[kind])], 2
        for name, _ in targets:
            run.kill_process(name)
            kill_counts[kind] += 1
        time.sleep(rng.uniform(0.5, max_down_slots) * slot_ms / 1_000)
        for name, line in targets:
            run.start_process(name, line)
        time.sleep(rng.uniform(0, 5) * slot_ms / 1_000)
    run.start_process("late-follower", f"{rollup} --dir late-follower --follow {builder}")
    run.processes["late-follower"].wait(TIMEOUT_SLOTS * slot_ms / 1_000)
    run.is_running("late-follower")
    return kill_counts


def check_outcome(run: Run, sequencers: list[str]) -> Counter[str]:
    """Returns how many blocks of each sequencer are in the chain."""
    packages = run.run_command(f"list {NETWORK} --core 0")["packages"]
    if len(packages) != (expected_count := BLOCK_COUNT * len(sequencers)):
        sys.exit(f"the core has {len(packages)} packages, expected {expected_count}")
    states = {
        name: json.loads(run.read_file(f"{name}/checkpoint.json"))["state"]
        for name in [*sequencers, "follower", "late-follower"]
    }
    if differing := [name for name in states if states[name] != states["late-follower"]]:
        sys.exit(f"the states of {differing} differ from the late follower's")
    chain, win_counts = run.read_file("late-follower.log"), Counter[str]()
    for name in sequencers:
        for height in range(BLOCK_COUNT):
            receipt = run.run_command(f"verify {name}/block-{height}.receipt {NETWORK} --offline")
            win_counts[name] += f"block {height}: package {receipt['package_hash']}" in chain
    if win_counts.total() != BLOCK_COUNT or not all(win_counts.values()):
        sys.exit(f"expected {BLOCK_COUNT} blocks, and some of each sequencer: {win_counts}")
    return win_counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, help="the directory that contains coreguard")
    parser.add_argument("--validators", type=int, default=12)
    parser.add_argument("--slot-ms", type=int, default=500)
    parser.add_argument("--sequencers", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    start, rng = time.monotonic(), random.Random(args.seed)
    sequencers = [f"sequencer-{index}" for index in range(args.sequencers)]
    with tempfile.TemporaryDirectory() as directory:
        run = Run(args.binaries.resolve(), Path(directory))
        try:
            kill_counts = run_ledger(run, args.validators, args.slot_ms, sequencers, rng)
            win_counts = check_outcome(run, sequencers)
        finally:
            for process in run.processes.values():
                process.terminate()
                process.wait()
    elapsed = time.monotonic() - start
    print(
        f"equal states in {elapsed:.0f} s; blocks: {dict(win_counts)}; kills: {dict(kill_counts)}"
    )


if __name__ == "__main__":
    main()
