"""Times writes and reads by Python packages and by the Rust client, in turn, on a running devnet.

Each run is a new process with a new client. A write is from the data in memory to the verified
receipt, and includes the report check. A read is from the guarantee to the data, by another client.
"""

import argparse
import asyncio
import os
import subprocess
import sys
import time
from pathlib import Path
from statistics import median

from coreguard import Client, Network, build_package, load_key

SIZES = (1_000, 12_000_000)
# It lets the last scatter finish. `crates/client/examples/time_calls.rs` has the same pause.
PAUSE_SECS = 0.5


async def time_calls(devnet: Path, core: int, size: int) -> tuple[float, float]:
    """Returns the milliseconds of one write and one read."""
    network, key = Network.load(devnet / "network.json"), load_key(devnet / "builder.key")
    data = os.urandom(size)
    async with Client(network) as writer, Client(network) as reader:
        start = time.perf_counter()
        receipt = await writer.submit_package(build_package(network, key, core, data))
        write_secs = time.perf_counter() - start
        await asyncio.sleep(PAUSE_SECS)
        start = time.perf_counter()
        file = await reader.fetch_file(receipt.guarantee)
        read_secs = time.perf_counter() - start
    if file != data:
        raise ValueError("fetch_file returned other data")
    return 1000 * write_secs, 1000 * read_secs


def compare_clients(devnet: Path, commands: dict[str, list[str]], run_count: int) -> None:
    core, core_count = 0, Network.load(devnet / "network.json").parameters.core_count
    for size in SIZES:
        times: dict[str, list[list[float]]] = {name: [] for name in commands}
        for _ in range(run_count):
            for name, command in commands.items():
                core = (core + 1) % core_count
                output = subprocess.check_output([*command, str(devnet), str(core), str(size)])
                times[name].append([float(each) for each in output.split()])
        for name, runs in times.items():
            write, read = (
                f"{median(each):.1f} ms ({min(each):.1f}-{max(each):.1f})"
                for each in zip(*runs, strict=True)
            )
            print(f"{size:>8} bytes, {name}: write {write}, read {read}")


def main() -> None:
    if sys.argv[1:2] == ["--run-once"]:
        print(*asyncio.run(time_calls(Path(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4]))))
        return
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("example", help="the `time_calls` example of coreguard-client")
    parser.add_argument("devnet", type=Path, help="the directory of a devnet with 8 or more cores")
    parser.add_argument("--other-python", help="an interpreter with another release's package")
    parser.add_argument("--run-count", type=int, default=9)
    arguments = parser.parse_args()
    commands = {"Rust": [arguments.example], "Python": [sys.executable, __file__, "--run-once"]}
    if arguments.other_python:
        commands["other Python"] = [arguments.other_python, __file__, "--run-once"]
    compare_clients(arguments.devnet, commands, arguments.run_count)


if __name__ == "__main__":
    main()
