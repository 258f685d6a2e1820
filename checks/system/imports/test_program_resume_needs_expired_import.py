"""`submit --program` cannot resume a certified, retained package once an imported root has expired.

The first run gets the package certified, but cannot write its receipt to a closed pipe. The same
command is repeated after the parent's retention. In the control, both runs have --export-count.
"""

import os
import subprocess

from support import IS_CONTROL, get_program_path, require


def test_program_resume_needs_expired_import(cluster):
    cluster.start(slot_ms=500, retention_slots=60)
    parent = cluster.publish_file("parent", byte_count=12).fields
    (cluster.directory / "block").write_bytes(b"block 1")
    arguments = (
        "submit",
        "--key",
        "builder-0.key",
        "--core",
        0,
        "--program",
        get_program_path("publish"),
        "--file",
        "block",
        "--import",
        f"{parent['segments_root']}:0",
        "--receipt",
        "-",
        *(("--export-count", 1) if IS_CONTROL else ()),
    )
    cluster.sleep_until(parent["retention_end_slot"] - 20 + 0.01)
    reader, writer = os.pipe()
    os.close(reader)
    first = cluster.run_client(*arguments, stdout=writer, timeout_secs=120)
    os.close(writer)
    require("the package is certified" in first.stderr, f"unexpected first run: {first.stderr}")

    cluster.sleep_until(parent["retention_end_slot"] + 4 + 0.01)
    second = cluster.run_client(*arguments, stdout=subprocess.DEVNULL, timeout_secs=120)
    packages = cluster.run_client("list", "--core", 0).fields["packages"]
    require(
        [package["is_certified"] for package in packages] == [True],
        f"unexpected listing: {packages}",
    )
    error = second.stderr.strip() if second.status else ""
    assert second.status == 0, (
        f"the package is certified and retained; the resumed submit exited with {second.status} {error}"
    )
