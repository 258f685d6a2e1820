"""One byte of the older of two index runs is damaged, and the disk becomes read-only. The validator
must start and serve its intact sections. In the control the run stays intact.
"""

import asyncio
import os
import subprocess

from support import IS_CONTROL, require, send_http_request, wait_until
from support.shard_probe import list_unserved
from support.small_packages import submit_packages

FOOTER_OFFSET = -30


def list_runs(node):
    return sorted((node.data_directory / "index").glob("*[0-9a-f]"))


def test_damaged_run_blocks_read_only_start(cluster):
    cluster.start(slot_ms=100, rotation_slots=50)
    path = cluster.create_file(10_000)
    require(cluster.submit_file(path).status == 0, "the submission failed")
    report = cluster.read_report(path)
    while not (node := next((each for each in cluster.nodes if len(list_runs(each)) > 1), None)):
        asyncio.run(submit_packages(cluster, 200))

    node.stop()
    if not IS_CONTROL:
        with open(list_runs(node)[0], "r+b") as run:
            run.seek(FOOTER_OFFSET, os.SEEK_END)
            old_byte = run.read(1)[0]
            run.seek(FOOTER_OFFSET, os.SEEK_END)
            run.write(bytes([old_byte ^ 1]))
    directory = node.data_directory
    subprocess.run(["mount", "-o", "bind,ro", directory, directory], check=True)
    node.start()
    is_up = wait_until(lambda: send_http_request(node.port, "/health")[0] == 200, 15)
    if not is_up:
        last_line = node.read_log().splitlines()[-1]
        raise AssertionError(f"the validator exits with {node.process.poll()}: {last_line}")
    unserved = list_unserved(cluster, node, [report])
    assert not unserved, f"the validator runs, and {len(unserved)} of 1 shards are not served"
