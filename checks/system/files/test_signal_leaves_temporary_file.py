"""A download is ended by a signal, and is then repeated to its end.

The output's directory must then have only the output. The control sends SIGINT.
"""

import signal
import sys

import pytest

from support import BINARY, IS_CONTROL, require, require_within

SCRIPT = """
import asyncio, sys
from coreguard import Client, Network

async def main():
    async with Client(Network.load("network.json")) as client:
        await client.download_file(sys.argv[1], "output/copy")

asyncio.run(main())
"""


@pytest.mark.parametrize(
    ("client", "signal_name"), [("cli", "SIGHUP"), ("cli", "SIGKILL"), ("python", "SIGTERM")]
)
def test_signal_leaves_temporary_file(cluster, client, signal_name):
    cluster.start()
    path, output_directory = cluster.create_file(70_000_000), cluster.directory / "output"
    cluster.submit_file(path).require_success()
    output_directory.mkdir()
    command = [BINARY, "fetch", "file", "--network", "network.json", "--output", "output/copy"]
    command = [*command, "--receipt"] if client == "cli" else [sys.executable, "-c", SCRIPT]
    command.append(f"{path}.receipt")
    process = cluster.open_process(command, preexec_fn=reset_signals)
    require_within(lambda: get_written_len(process) > 1 << 20, 60, "a part is written", 0.001)
    process.send_signal(signal.SIGINT if IS_CONTROL else signal.Signals[signal_name])
    require(process.wait(30) != 0, "the download has ended before the signal")
    cluster.run_process(command).require_success()
    sizes = {each.name: each.stat().st_size for each in output_directory.iterdir()}
    assert list(sizes) == ["copy"], sizes


def reset_signals():
    for signal_number in (signal.SIGHUP, signal.SIGINT):
        signal.signal(signal_number, signal.SIG_DFL)


def get_written_len(process):
    with open(f"/proc/{process.pid}/io") as file:
        return int(dict(line.split(": ") for line in file)["wchar"])
