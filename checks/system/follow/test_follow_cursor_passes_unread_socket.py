"""`follow --cursor` skips the lines that its consumer has not read, if standard output is a socket.

A child process of Node.js has a socket pair as its standard output, for `stdio: "pipe"`.
"""

import json
import os
import socket
import subprocess
import time

from support import BINARY, IS_CONTROL, require

PACKAGE_COUNT = 10
ARGUMENTS = ["follow", "--core", "0", "--cursor", "cursor"]


def test_follow_cursor_passes_unread_socket(cluster):
    cluster.start()
    expected = {
        cluster.submit_file(cluster.create_file(1_000)).fields["package_hash"]
        for _ in range(PACKAGE_COUNT)
    }
    reader, writer = os.pipe() if IS_CONTROL else (each.detach() for each in socket.socketpair())
    process = subprocess.Popen(
        [BINARY, *ARGUMENTS, "--network", "network.json", "--json"],
        cwd=cluster.directory,
        stdout=writer,
    )
    cluster.processes.append(process)
    os.close(writer)

    # Without a buffer, the consumer takes exactly one line from the kernel.
    with open(reader, "rb", buffering=0) as output:
        line = output.readline()
        require(line, "follow printed nothing")
        time.sleep(2)
    process.terminate()
    print(f"the first run exited with {process.wait(20)}")

    lines = [line, *cluster.run_client(*ARGUMENTS, timeout_secs=10).stdout.splitlines()]
    skipped = expected - {json.loads(each)["package_hash"] for each in lines}
    assert not skipped, f"the consumer never got {len(skipped)} of {PACKAGE_COUNT} packages"
