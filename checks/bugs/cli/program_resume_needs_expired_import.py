"""`submit --program` cannot resume a certified, retained package once an imported root has expired.

The first run gets the package certified, but cannot write its receipt to a closed pipe. The same
command is repeated after the parent's retention. With --control, both runs have --export-count.
"""

import os
import subprocess

from harness import IS_CONTROL, Devnet, get_program_path, require, run_script


def check_resume():
    with Devnet(slot_ms=500, retention_slots=60) as devnet:
        parent = devnet.submit_file("parent", b"parent state")
        (devnet.directory / "block").write_bytes(b"block 1")
        command = devnet.build_command(
            "submit",
            "--key",
            devnet.key_path,
            "--core",
            0,
            "--program",
            get_program_path("publish.jam"),
            "--file",
            "block",
            "--import",
            f"{parent['segments_root']}:0",
            "--receipt",
            "-",
            *(("--export-count", 1) if IS_CONTROL else ()),
        )
        devnet.wait_for_slot(parent["retention_end_slot"] - 20)
        reader, writer = os.pipe()
        os.close(reader)
        first = subprocess.run(
            command,
            cwd=devnet.directory,
            stdout=writer,
            stderr=subprocess.PIPE,
            text=True,
            timeout=120,
        )
        os.close(writer)
        require("the package is certified" in first.stderr, f"unexpected first run: {first.stderr}")

        devnet.wait_for_slot(parent["retention_end_slot"] + 4)
        second = subprocess.run(command, cwd=devnet.directory, capture_output=True, timeout=120)
        packages = devnet.run_json("list", "--core", 0)["packages"]
        require(
            [package["is_certified"] for package in packages] == [True],
            f"unexpected listing: {packages}",
        )
        error = second.stderr.decode().strip() if second.returncode else ""
        return (
            second.returncode != 0,
            f"the package is certified and retained; the resumed submit exited with {second.returncode} {error}",
        )


run_script(check_resume)
