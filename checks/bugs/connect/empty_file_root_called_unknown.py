"""A read by the segments root of an empty file says that it was never guaranteed."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import IS_CONTROL, run_script


def run_scenario(cluster):
    cluster.start()
    root = cluster.submit_file(cluster.create_file(int(IS_CONTROL))).fields["segments_root"]
    result = cluster.run_client("fetch", "file", "--segments-root", root, "--output", "copy")
    return "never guaranteed" in result.stderr, f"exit status {result.status} {result.last_error}"


run_script(run_scenario)
