"""After a full disk, `follow --cursor F >> FILE` passes a package that has no valid line in FILE."""

import json
import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import BINARY, IS_CONTROL, require, run_script

PACKAGE_COUNT = 12


def run_follower(cluster, output_path):
    arguments = ["--network", "network.json", "--core", "0", "--cursor", "cursor", "--json"]
    with output_path.open("ab") as output:
        command = ["timeout", "--preserve-status", "--foreground", "5", BINARY, "follow"]
        return subprocess.run(
            [*command, *arguments], cwd=cluster.directory, stdout=output
        ).returncode


def run_scenario(cluster):
    cluster.start(slot_ms=500)
    expected = {
        cluster.submit_file(cluster.create_file(100)).fields["package_hash"]
        for _ in range(PACKAGE_COUNT)
    }
    volume = cluster.directory / "volume"
    volume.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", volume], check=True)
    try:
        (volume / "other").write_bytes(bytes(0 if IS_CONTROL else (1 << 20) - 8192))
        status = run_follower(cluster, volume / "packages")
        require(status == (0 if IS_CONTROL else 1), f"the first run exited with {status}")
        (volume / "other").unlink()
        require(run_follower(cluster, volume / "packages") == 0, "the second run failed")
        lines = (volume / "packages").read_text().splitlines()
    finally:
        subprocess.run(["umount", volume], check=True)
    hashes = []
    for line in lines:
        with suppress(ValueError):
            hashes.append(json.loads(line)["package_hash"])
    missing_count = len(expected - set(hashes))
    return missing_count, (
        f"{missing_count} of {PACKAGE_COUNT} packages have no valid line, and "
        f"{len(lines) - len(hashes)} of {len(lines)} lines are not JSON"
    )


if not os.environ.get("IS_UNSHARED"):
    os.environ["IS_UNSHARED"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
run_script(run_scenario)
