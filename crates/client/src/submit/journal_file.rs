//! A locked file of a header and one line per entry, whose last line may be torn.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Read},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use super::JournalError;
use crate::{
    file_lock::LockedFile,
    files::{PUBLIC_MODE, resolve_target, write_temporary_file},
};

/// An entry of one kind of journal.
pub(super) trait Line: Sized {
    /// The file's first line, with its line feed.
    const HEADER: &str;
    /// The length of the longest entry, with its line feed.
    const MAX_LEN: usize;
    const MAX_FILE_LEN: usize;

    fn parse_line(line: &str) -> Option<Self>;
    /// Returns the entry with its line feed.
    fn format_line(&self) -> String;
}

/// Every method blocks, and every change is durable when it returns.
#[derive(Debug)]
pub(super) struct JournalFile<T> {
    path: PathBuf,
    file: LockedFile,
    /// The end of the last entry, before its line ending. A torn line may follow, whose package was
    /// never sent.
    valid_len: usize,
    entries: Vec<T>,
}

impl<T: Line> JournalFile<T> {
    /// Opens the file at `path`, or creates an empty one.
    pub fn open(path: PathBuf) -> Result<Self, JournalError> {
        let (file, contents) = match read_locked(&path, T::MAX_FILE_LEN) {
            Ok(opened) => opened,
            Err(TryLockError::WouldBlock) => return Err(JournalError::Locked(path)),
            Err(TryLockError::Error(source)) => return Err(JournalError::Io { path, source }),
        };
        match parse_contents(&contents) {
            Some((entries, valid_len)) => Ok(Self { path, file, valid_len, entries }),
            None => Err(JournalError::Invalid(path)),
        }
    }

    /// Returns the entries, oldest first.
    pub fn entries(&self) -> &[T] {
        &self.entries
    }

    pub fn append(&mut self, entry: T) -> Result<(), JournalError> {
        let is_first = self.valid_len == 0;
        let text = [if is_first { T::HEADER } else { "\n" }, &entry.format_line()].concat();
        (self.file.write_all_at(text.as_bytes(), self.valid_len as u64))
            .and_then(|()| self.file.sync_data())
            .and_then(|()| if is_first { sync_directory(&self.path) } else { Ok(()) })
            .map_err(|source| self.to_error(source))?;
        self.valid_len += text.trim_end().len();
        self.entries.push(entry);
        Ok(())
    }

    /// Atomically replaces the file with one that has only the entries that `is_kept` accepts.
    pub fn retain(&mut self, is_kept: impl Fn(&T) -> bool) -> Result<(), JournalError> {
        let lines = self.entries.iter().filter(|entry| is_kept(entry)).map(T::format_line);
        let text = String::from(T::HEADER) + &String::from_iter(lines);
        let mut replace = || {
            let target = resolve_target(&self.path)?;
            let replacement = write_temporary_file(&target, text.as_bytes(), PUBLIC_MODE)?;
            // No other process may find the path unlocked.
            let file = LockedFile::new(replacement.as_file().try_clone()?)?;
            replacement.persist(&target)?;
            (self.file, self.valid_len) = (file, text.trim_end().len());
            self.entries.retain(&is_kept);
            sync_directory(&target)
        };
        replace().map_err(|source| self.to_error(source))
    }

    /// Deletes the file. There is no fsync: a journal that reappears after a power loss gives the
    /// same receipt again.
    pub fn remove(&self) -> Result<(), JournalError> {
        remove_opened_file(&self.path, &self.file).map_err(|source| self.to_error(source))
    }

    fn to_error(&self, source: io::Error) -> JournalError {
        JournalError::Io { path: self.path.clone(), source }
    }
}

/// Removes `file`, and neither a symbolic link to it nor another file that has replaced it at `path`.
fn remove_opened_file(path: &Path, file: &File) -> io::Result<()> {
    let target = resolve_target(path)?;
    let (current, opened) = (target.metadata()?, file.metadata()?);
    if (current.dev(), current.ino()) == (opened.dev(), opened.ino()) {
        fs::remove_file(target)?;
    }
    Ok(())
}

fn read_locked(path: &Path, max_len: usize) -> Result<(LockedFile, Vec<u8>), TryLockError> {
    use TryLockError::Error;
    let path = &resolve_target(path).map_err(Error)?;
    let file = LockedFile::open(path)?;
    let mut contents = Vec::new();
    (&*file).take(max_len as u64 + 1).read_to_end(&mut contents).map_err(Error)?;
    // The previous holder may have ended between a write and its fsync.
    if !contents.is_empty() {
        file.sync_data().and_then(|()| sync_directory(path)).map_err(Error)?;
    }
    Ok((file, contents))
}

fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path.with_file_name("."))?.sync_all()
}

/// Returns the entries and `valid_len`.
fn parse_contents<T: Line>(contents: &[u8]) -> Option<(Vec<T>, usize)> {
    // After a power loss, the unwritten part of a file reads as zeros.
    let text = str::from_utf8(contents).ok().filter(|text| text.len() <= T::MAX_FILE_LEN)?;
    if text.len() <= T::HEADER.len() + T::MAX_LEN
        && T::HEADER.starts_with(text.trim_end_matches('\0'))
    {
        return Some((Vec::new(), 0));
    }
    // An entry ends with a hash of fixed length, so one that parses is complete without its line feed.
    let (complete_lines, last_line) = text.trim_end_matches('\0').rsplit_once('\n')?;
    let last_len = T::parse_line(last_line.trim()).map_or(0, |_| last_line.len());
    let valid_text = text[..complete_lines.len() + 1 + last_len].trim_end();
    let lines = valid_text.trim_start_matches('\u{feff}').lines().map(str::trim);
    let mut lines = lines.filter(|line| !line.is_empty());
    lines.next().filter(|&line| line == T::HEADER.trim_end())?;
    Some((lines.map(T::parse_line).collect::<Option<_>>()?, valid_text.len()))
}
