"""Times submissions by this package and by the CLI, alternately, on a running devnet."""

import argparse
import asyncio
import json
import os
import subprocess
import time
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

from coreguard import Client, Network, build_package, load_key

RUN_COUNT = 5


async def time_python(
    devnet: Path, core: int, file: Path, binary: Path | None, is_checked: bool
) -> float:
    """Returns the milliseconds from reading `file` to the verified receipt, with a new client."""
    network, key = Network.load(devnet / "network.json"), load_key(devnet / "builder.key")
    async with Client(network, binary=binary) as client:
        start = time.perf_counter()
        package = build_package(network, key, core, file.read_bytes())
        receipt = await client.submit_package(package, report_check=is_checked)
        elapsed_ms = 1000 * (time.perf_counter() - start)
    receipt.report.verify_file(file.read_bytes())
    return elapsed_ms


def time_cli(binary: Path, devnet: Path, core: int, file: Path) -> float:
    """Returns the CLI's `elapsed_ms`, which covers the same steps."""
    command = [str(binary), "submit", "--json", f"--core={core}", f"--file={file}"]
    command += [f"--network={devnet}/network.json", f"--key={devnet}/builder.key"]
    result = subprocess.run(
        [*command, f"--receipt={file}.receipt"], capture_output=True, check=True
    )
    return float(json.loads(result.stdout)["elapsed_ms"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the coreguard executable")
    parser.add_argument("devnet", type=Path, help="the directory of a devnet with 5 or more cores")
    arguments = parser.parse_args()
    with TemporaryDirectory() as directory:
        file = Path(directory, "data")
        for size in (1_000, 12_000_000):
            times: dict[str, list[float]] = {
                name: [] for name in ("unchecked", "numpy", "binary", "cli")
            }
            for core in range(RUN_COUNT):
                for name, values in times.items():
                    file.write_bytes(os.urandom(size))
                    time.sleep(2)  # Stays below the rate limit, and lets the last scatter finish.
                    binary = arguments.binary if name == "binary" else None
                    values.append(
                        time_cli(arguments.binary, arguments.devnet, core, file)
                        if name == "cli"
                        else asyncio.run(
                            time_python(arguments.devnet, core, file, binary, name != "unchecked")
                        )
                    )
            for name, values in times.items():
                spread = f"{min(values):.0f}-{max(values):.0f}"
                print(f"{size:>10} bytes  {name:<9}  median {median(values):.0f} ms ({spread})")


if __name__ == "__main__":
    main()
