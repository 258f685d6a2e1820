"""The paths that a journal accepts and removes."""

from pathlib import Path

import pytest

from coreguard import InvalidDataError, Journal


def test_device_is_refused() -> None:
    with pytest.raises(InvalidDataError, match="not a regular file"):
        Journal("/dev/null")


def test_file_that_replaced_the_journal_is_kept(tmp_path: Path) -> None:
    path, receipt_path = tmp_path / "journal", tmp_path / "receipt"
    with Journal(path) as journal:
        receipt_path.write_bytes(b"receipt")
        receipt_path.replace(path)
        journal.remove_file()
    assert path.read_bytes() == b"receipt"
