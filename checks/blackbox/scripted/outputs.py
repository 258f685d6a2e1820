"""A script that fetches files of odd sizes to every kind of output."""

import os
import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from ..namespaces import create_image, mount_image, mount_tmpfs, unmount_at_exit
from ..package_checks import describe_call
from .load import Load
from .trace import Work

EXACT = "CLI: an output is byte-exact"
ATOMIC = "CLI: an output appears complete or not at all"
MAX_FILE_LEN = 12_607_488
FILE_LENS = (
    *[1, 511, 4_096, 4_105, 2**18 + 1, 2**20 - 1, 2**20, 2**20 + 1, 2**21 + 512, 2**22 - 1],
    *[2**22 + 4_096, 2**23 + 4_097, MAX_FILE_LEN - 1, MAX_FILE_LEN],
)
SMALL_DISK_LEN = 48 << 20
OLD_CONTENT = b"old content"


class Outputs:
    def __init__(self, load: Load, work: Work) -> None:
        self.load, self.cluster, self.expected = load, load.cluster, work.content.generate_bytes()
        self.arguments = ["fetch", "file", "--report", work.result["report_hash"], "--output"]

    def check_file(
        self, directory: Path, old_content: bytes | None, kill_after_secs: float | None = None
    ) -> None:
        path = directory / "output"
        if old_content is not None:
            path.write_bytes(old_content)
        call = self.cluster.run_client_command(
            *self.arguments, str(path), kill_after_secs=kill_after_secs
        )
        actual = path.read_bytes() if path.exists() else None
        evidence = f"{len(actual or b'')} of {len(self.expected)} bytes; {describe_call(call)}"
        if kill_after_secs is None:
            self.load.record_observation(
                EXACT, call.is_success and actual == self.expected, evidence
            )
        else:
            self.load.record_observation(ATOMIC, actual in (old_content, self.expected), evidence)
        for item in directory.iterdir():
            item.unlink()

    def check_full_disk(self, directory: Path, free_len: int, old_content: bytes | None) -> None:
        """Leaves `free_len` bytes, rounded down to blocks. A failure must leave no new file."""
        path, filler = directory / "output", directory / "filler"
        if old_content is not None:
            path.write_bytes(old_content)
        with filler.open("wb") as file, suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - free_len)
        call = self.cluster.run_client_command(*self.arguments, str(path))
        filler.unlink()
        actual = {item.name: item.read_bytes() for item in directory.iterdir()}
        content = self.expected if call.is_success else old_content
        is_correct = actual == ({} if content is None else {path.name: content})
        is_correct &= call.is_success or "No space left" in call.log
        lens = {name: len(data) for name, data in actual.items()}
        evidence = f"{lens} for {len(self.expected)} bytes, {free_len} free; {describe_call(call)}"
        self.load.record_observation(ATOMIC, is_correct, evidence)
        figures, name = self.load.trace.figures, "fetches that met a full disk"
        figures[name] = figures.get(name, 0) + (not call.is_success)
        for item in directory.iterdir():
            item.unlink()

    def run_fetch(self, output: str, stdout: int) -> subprocess.CompletedProcess[bytes]:
        cluster = self.cluster
        return subprocess.run(
            [cluster.binary, *self.arguments, output, *cluster.network_options],
            cwd=cluster.directory,
            stdout=stdout,
            stderr=subprocess.PIPE,
        )

    def check_standard_output(self, directory: Path) -> None:
        """It is a pipe, and then a file that is open for appending at an odd offset."""
        result = self.run_fetch("-", subprocess.PIPE)
        is_exact = result.returncode == 0 and result.stdout == self.expected
        self.load.record_observation(EXACT, is_exact, f"pipe: {result.stderr[-300:]!r}")
        path = directory / "appended"
        with path.open("ab", buffering=0) as file:
            file.write(OLD_CONTENT)
            result = self.run_fetch("-", file.fileno())
            file.write(OLD_CONTENT)
        is_exact = path.read_bytes() == OLD_CONTENT + self.expected + OLD_CONTENT
        self.load.record_observation(EXACT, is_exact, f"appended: {result.stderr[-300:]!r}")
        path.unlink()

    def check_named_pipe(self, directory: Path) -> None:
        """The command may refuse it, but must not replace it."""
        path = directory / "pipe"
        os.mkfifo(path)
        # The second descriptor ends the read even if the command never opens the pipe.
        writer = os.open(path, os.O_RDWR)
        with path.open("rb") as reader, ThreadPoolExecutor(1) as executor:
            future = executor.submit(reader.read)
            result = self.run_fetch(str(path), subprocess.DEVNULL)
            os.close(writer)
            expected = b"" if b"not a regular file" in result.stderr else self.expected
            is_correct = future.result() == expected and path.is_fifo()
        is_correct &= result.returncode == (0 if expected else 1)
        self.load.record_observation(ATOMIC, is_correct, f"named pipe: {result.stderr[-300:]!r}")
        path.unlink()

    def check_directory(self, directory: Path, rng: random.Random) -> None:
        for old_content in None, OLD_CONTENT, rng.randbytes(len(self.expected) + 5_000):
            self.check_file(directory, old_content)
        self.check_file(directory, OLD_CONTENT, rng.uniform(0.01, 0.15))


def fetch_to_outputs(load: Load) -> None:
    rng, root = load.create_rng(), load.cluster.directory
    ordinary_directory, image = root / "outputs", root / "ext4.image"
    ordinary_directory.mkdir()
    mount_tmpfs(root / "tmpfs", SMALL_DISK_LEN)
    create_image(image, SMALL_DISK_LEN)
    mount_image(image, root / "ext4")
    (root / "ext4/lost+found").rmdir()
    with unmount_at_exit(root / "tmpfs") as tmpfs, unmount_at_exit(root / "ext4") as ext4:
        for byte_count in FILE_LENS:
            work = load.builders.publish_file(rng, kill_share=0, byte_count=byte_count)
            outputs = Outputs(load, work)
            outputs.check_standard_output(ordinary_directory)
            outputs.check_named_pipe(ordinary_directory)
            for directory in ordinary_directory, tmpfs, ext4:
                outputs.check_directory(directory, rng)
            for directory in tmpfs, ext4:
                for free_len in 0, byte_count // 2, byte_count - 1, byte_count + 4_096:
                    outputs.check_full_disk(directory, free_len, rng.choice([None, OLD_CONTENT]))
    is_reached = load.trace.figures["fetches that met a full disk"] >= 2 * len(FILE_LENS)
    load.record_observation("control: the disks were full", is_reached, load.trace.figures)
