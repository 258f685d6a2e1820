"""`status`, `submit` and `fetch` ignore SIGTERM while their final result waits for a full pipe.

In the control the pipe is read after the signal.
"""

import os
import subprocess
import time

from support import BINARY, IS_CONTROL, require, wait_until

PIPE_CAPACITY = 65_536


def survives_sigterm(cluster, arguments, prefill_len):
    """Standard output and error share one pipe, except for `submit`, which prints progress."""
    reader, writer = os.pipe()
    os.write(writer, bytes(prefill_len))
    process = subprocess.Popen(
        [BINARY, *map(str, arguments), "--network", "network.json"],
        cwd=cluster.directory,
        stdout=writer,
        stderr=subprocess.DEVNULL if arguments[0] == "submit" else writer,
    )
    cluster.processes.append(process)
    time.sleep(4)
    require(process.poll() is None, f"{arguments[0]} ended before the signal")
    process.terminate()
    if IS_CONTROL:
        os.read(reader, PIPE_CAPACITY)
    return not wait_until(lambda: process.poll() is not None, 10)


def test_signals_ignored_while_printing_result(cluster):
    cluster.start()
    path = cluster.create_file(PIPE_CAPACITY)
    package_hash = cluster.submit_file(path).fields["package_hash"]
    submit = [
        "submit",
        "--key",
        "builder-0.key",
        "--core",
        1,
        "--file",
        path,
        "--receipt",
        "receipt",
    ]
    cases = [
        (["fetch", "file", "--package", package_hash, "--output", "-"], 0),
        (["status"], PIPE_CAPACITY),
        (submit, PIPE_CAPACITY),
    ]
    names = [case[0][0] for case in cases if survives_sigterm(cluster, *case)]
    assert not names, f"commands still running 10 s after SIGTERM: {names}"
