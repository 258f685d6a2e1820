"""`sections` is the mount point of a new file system, and so contains `lost+found`. A validator without
`identity` does not start. With --control the directory is in `index`."""

import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import IS_CONTROL, run_script, wait_until


def run_scenario(cluster):
    cluster.start()
    node = cluster.nodes[0]
    node.stop(signal.SIGTERM)
    shutil.rmtree(node.data_directory)
    subdirectory = "index" if IS_CONTROL else "sections"
    (node.data_directory / subdirectory / "lost+found").mkdir(parents=True)
    node.start()
    wait_until(lambda: node.is_ready() or node.process.poll() is not None, 30)
    last_line = (node.directory / "node.log").read_text().splitlines()[-1]
    return not node.is_ready(), f"exit status {node.process.poll()}; last log line: {last_line}"


run_script(run_scenario)
