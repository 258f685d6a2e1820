"""Private mount and network namespaces, for the profiles that change mounts or an interface."""

import ctypes
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

CLONE_NEWNS, CLONE_NEWNET = 0x0002_0000, 0x4000_0000
# On the namespace's loopback interface. Validators discover the path MTU only outside 127.0.0.0/8.
PRIVATE_HOST = "10.0.0.1"


def enter_namespaces() -> None:
    """Must precede the first thread. It requires root, and raises OSError otherwise."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), f"unshare failed: {os.strerror(ctypes.get_errno())}")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def add_private_address() -> None:
    subprocess.run(["ip", "address", "add", PRIVATE_HOST, "dev", "lo"], check=True)


def mount_tmpfs(directory: Path, byte_count: int) -> None:
    directory.mkdir(exist_ok=True)
    command = ["mount", "-t", "tmpfs", "-o", f"size={byte_count}", "tmpfs", str(directory)]
    subprocess.run(command, check=True)


def create_image(image: Path, byte_count: int) -> None:
    """Creates a sparse file with an ext4 file system."""
    with image.open("wb") as file:
        file.truncate(byte_count)
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-m", "0", image], check=True)


def mount_image(image: Path, directory: Path) -> None:
    """Without periodic commits, only a sync makes a change durable."""
    directory.mkdir(exist_ok=True)
    subprocess.run(["mount", "-o", "loop,commit=600,noinit_itable", image, directory], check=True)


def unmount_directory(directory: Path) -> None:
    subprocess.run(["umount", "--lazy", directory], check=True)


@contextmanager
def unmount_at_exit(directory: Path) -> Iterator[Path]:
    try:
        yield directory
    finally:
        unmount_directory(directory)
