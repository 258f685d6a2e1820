"""The file that lets a submission resume after its process has ended."""

import os
import re
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from .errors import InvalidDataError

_HEADER = b"coreguard-journal 1\n"
_ENTRY_PATTERN = re.compile(rb"(\d{1,5}) (\d{1,10}) 0x([0-9a-f]{64})")
_MAX_FILE_SIZE = 1 << 20


@dataclass(frozen=True)
class JournalEntry:
    """A package that may have been sent."""

    core: int
    anchor_slot: int
    package_hash: bytes


class Journal:
    """The packages signed for one piece of data. Use it as `with Journal(path)`.

    The file is created if it is absent. Raises `BlockingIOError` while another `Journal` has it
    open, and `InvalidDataError`, without changing it, if it is not a journal.
    """

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path).absolute()
        if self.path.exists() and not self.path.is_file():
            raise InvalidDataError(f"journal {self.path} is not a regular file")
        self._file = self.path.open("a+b")
        try:
            self._lock_file()
            self.entries = self._read_entries()
        except BaseException:
            self._file.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._file.close()

    def append_entry(self, entry: JournalEntry) -> None:
        """Returns once `entry` is durable."""
        line = f"{entry.core} {entry.anchor_slot} 0x{entry.package_hash.hex()}\n".encode()
        # An incomplete last line was never durable, so its package was not sent.
        self._file.truncate(self._valid_size)
        written_size = self._file.write(line if self._valid_size else _HEADER + line)
        self._sync_file()
        self._valid_size += written_size
        self.entries.append(entry)

    def remove_file(self) -> None:
        """Call it once the receipt is saved: without the file, the data is published again."""
        # Another file, such as the receipt, may have replaced the journal at `path`.
        if os.path.samestat(self.path.stat(), os.fstat(self._file.fileno())):
            self.path.resolve().unlink()
        self._file.close()

    def _lock_file(self) -> None:
        import fcntl  # Not at the top, so that the rest of the package imports on Windows.

        try:
            fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            is_locked = False
        else:
            # The previous holder may have removed the file between `open` and `flock`.
            is_locked = os.fstat(self._file.fileno()).st_nlink > 0
        if not is_locked:
            raise BlockingIOError(f"journal {self.path} is in use by another submission")

    def _read_entries(self) -> list[JournalEntry]:
        self._file.seek(0)
        contents = self._file.read(_MAX_FILE_SIZE + 1)
        matches = [_ENTRY_PATTERN.fullmatch(line) for line in contents.split(b"\n")[1:-1]]
        has_header = _HEADER.startswith(contents[: len(_HEADER)])
        if not has_header or not all(matches) or len(contents) > _MAX_FILE_SIZE:
            raise InvalidDataError(f"{self.path} is not a journal, or is corrupt")
        self._valid_size = contents.rfind(b"\n") + 1
        # The previous process may have ended between its write and its fsync.
        if contents:
            self._sync_file()
        return [
            JournalEntry(int(match[1]), int(match[2]), bytes.fromhex(match[3].decode()))
            for match in filter(None, matches)
        ]

    def _sync_file(self) -> None:
        self._file.flush()
        os.fsync(self._file)
        directory = os.open(self.path.parent, os.O_RDONLY)
        try:
            os.fsync(directory)
        finally:
            os.close(directory)
