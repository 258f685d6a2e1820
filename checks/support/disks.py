"""Full disks and lost files."""

import shutil
from contextlib import suppress


def remove_ledger(node):
    """Removes the ledger of a stopped validator, and with it the running time of retention."""
    shutil.rmtree(node.data_directory / "ledger")


def fill_disk(node):
    with suppress(OSError), open(node.data_directory / "other", "ab", 0) as file:
        while True:
            file.write(bytes(4096))
