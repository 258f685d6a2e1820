"""After a full disk, `follow --cursor F >> FILE` passes a package that has no valid line in FILE."""

import json
import subprocess
from contextlib import suppress

from support import BINARY, IS_CONTROL, require

PACKAGE_COUNT = 12


def run_follower(cluster, output_path):
    arguments = ["--network", "network.json", "--core", "0", "--cursor", "cursor", "--json"]
    with output_path.open("ab") as output:
        command = ["timeout", "--preserve-status", "--foreground", "5", BINARY, "follow"]
        return subprocess.run(
            [*command, *arguments], cwd=cluster.directory, stdout=output
        ).returncode


def test_full_disk_corrupts_follow_output(cluster):
    cluster.start(slot_ms=500)
    expected = {
        cluster.submit_file(cluster.create_file(100)).fields["package_hash"]
        for _ in range(PACKAGE_COUNT)
    }
    volume = cluster.directory / "volume"
    volume.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", volume], check=True)
    (volume / "other").write_bytes(bytes(0 if IS_CONTROL else (1 << 20) - 8192))
    status = run_follower(cluster, volume / "packages")
    require(status == (0 if IS_CONTROL else 1), f"the first run exited with {status}")
    (volume / "other").unlink()
    require(run_follower(cluster, volume / "packages") == 0, "the second run failed")
    lines = (volume / "packages").read_text().splitlines()
    hashes = []
    for line in lines:
        with suppress(ValueError):
            hashes.append(json.loads(line)["package_hash"])
    missing_count = len(expected - set(hashes))
    assert not missing_count, (
        f"{missing_count} of {PACKAGE_COUNT} packages have no valid line, and {len(lines) - len(hashes)} of {len(lines)} lines are not JSON"
    )
