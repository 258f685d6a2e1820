"""`sections` is the mount point of a new file system, and so contains `lost+found`. A validator
without `identity` does not start. In the control the directory is in `index`.
"""

import shutil
import signal

from support import IS_CONTROL, wait_until


def test_sections_subdirectory_blocks_start(cluster):
    cluster.start()
    node = cluster.nodes[0]
    node.stop(signal.SIGTERM)
    shutil.rmtree(node.data_directory)
    subdirectory = "index" if IS_CONTROL else "sections"
    (node.data_directory / subdirectory / "lost+found").mkdir(parents=True)
    node.start()
    wait_until(lambda: node.is_ready() or node.process.poll() is not None, 30)
    last_line = node.read_log().splitlines()[-1]
    assert node.is_ready(), f"exit status {node.process.poll()}; last log line: {last_line}"
