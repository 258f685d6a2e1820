"""Full disks."""

from contextlib import suppress


def fill_disk(node):
    with suppress(OSError), open(node.data_directory / "other", "ab", 0) as file:
        while True:
            file.write(bytes(4096))
