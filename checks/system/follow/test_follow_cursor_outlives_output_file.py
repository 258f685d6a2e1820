"""`follow --cursor >> FILE` skips a package after a power loss.

An ext4 shutdown without a flush stands in for the power loss, and The control leaves it out.
"""

import fcntl
import os
import struct
import subprocess
import time
from contextlib import contextmanager

from support import BINARY, IS_CONTROL, require, wait_until

EXT4_IOC_SHUTDOWN = 0x8004_587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
PACKAGE_COUNT = 3


@contextmanager
def mount_image(image, volume):
    subprocess.run(["mount", "-o", "loop", image, volume], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", volume], check=True)


def test_follow_cursor_outlives_output_file(cluster):
    @contextmanager
    def run_follower():
        command = [BINARY, "follow", "--network", cluster.network_path, "--core", "0"]
        with open(volume / "output", "ab") as output:
            process = subprocess.Popen([*command, "--cursor", volume / "cursor"], stdout=output)
        try:
            wait_until(lambda: not list_missing(), 15)
            time.sleep(1)
            yield
        finally:
            process.kill()
            process.wait()

    def list_missing():
        return [each for each in hashes if each not in (volume / "output").read_text()]

    image, volume = cluster.directory / "image", cluster.directory / "volume"
    volume.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "16M"], check=True)
    cluster.start()
    hashes = [
        cluster.submit_file(cluster.create_file(1_000)).fields["package_hash"]
        for _ in range(PACKAGE_COUNT)
    ]
    with mount_image(image, volume), run_follower():
        require(not list_missing(), "the first run did not print every package")
        if not IS_CONTROL:
            descriptor = os.open(volume, os.O_RDONLY)
            require(volume.is_mount(), "the volume is not mounted")
            flags = struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, flags)
            os.close(descriptor)
    with mount_image(image, volume), run_follower():
        missing = list_missing()
    assert not missing, f"the resumed output lacks {len(missing)} of {PACKAGE_COUNT} packages"
