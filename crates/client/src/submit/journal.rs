//! The file that lets a submission resume after a crash.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Read},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use coreguard_protocol::{
    CoreIndex, Slot, WorkPackageHash,
    hex::{parse_hex, to_hex},
};
use parking_lot::Mutex;

use crate::files::resolve_target;

const HEADER: &str = "coreguard-journal 1\n";
/// The header, and an entry with the highest core and slot.
const MAX_FIRST_WRITE_LEN: usize = HEADER.len() + "65535 4294967295 0x\n".len() + 64;
/// About 12,000 entries.
const MAX_FILE_LEN: usize = 1 << 20;

/// Why a [`Journal`] is unusable.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum JournalError {
    #[error("cannot access journal {path}: {source}")]
    Io { path: PathBuf, source: io::Error },
    #[error("journal {0} is locked: another process is submitting the same work")]
    Locked(PathBuf),
    #[error("{0} is damaged or is not a submission journal")]
    Invalid(PathBuf),
    #[error("journal {0} belongs to other work, another builder key or another network")]
    OtherWork(PathBuf),
}

/// The packages that were issued for one [`Work`](crate::Work), each durable before it is sent.
///
/// Pass it to [`submit_resumable`](crate::Client::submit_resumable), save the receipt, and then
/// [`remove`](Self::remove) it. The file is locked while a clone exists.
#[derive(Clone, Debug)]
pub struct Journal {
    path: PathBuf,
    state: Arc<Mutex<State>>,
}

#[derive(Debug)]
struct State {
    file: File,
    /// The length without a torn last line, whose package was never sent.
    valid_len: usize,
    entries: Vec<JournalEntry>,
}

/// One package that may have been sent. Signing the work again with these values gives its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct JournalEntry {
    pub core: CoreIndex,
    pub anchor_slot: Slot,
    pub package_hash: WorkPackageHash,
}

impl Journal {
    /// Opens the journal at `path`, or creates an empty one. It blocks.
    pub fn open(path: impl Into<PathBuf>) -> Result<Self, JournalError> {
        let path = path.into();
        let (file, contents) = match read_locked(&path) {
            Ok(opened) => opened,
            Err(TryLockError::WouldBlock) => return Err(JournalError::Locked(path)),
            Err(TryLockError::Error(source)) => return Err(JournalError::Io { path, source }),
        };
        let Some((entries, valid_len)) = parse_contents(&contents) else {
            return Err(JournalError::Invalid(path));
        };
        Ok(Self { path, state: Arc::new(Mutex::new(State { file, valid_len, entries })) })
    }

    /// Returns the file's path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the packages that may have been sent, oldest first.
    pub fn list_entries(&self) -> Vec<JournalEntry> {
        self.state.lock().entries.clone()
    }

    /// Deletes the file, after which the same work would be published again. It blocks.
    pub fn remove(self) -> Result<(), JournalError> {
        // No fsync: a journal that reappears after a power loss gives the same receipt again.
        let result = remove_opened_file(&self.path, &self.state.lock().file);
        result.map_err(|source| JournalError::Io { path: self.path, source })
    }

    /// Blocks until `entry` is durable.
    pub(super) fn append(&self, entry: JournalEntry) -> Result<(), JournalError> {
        let State { file, valid_len, entries } = &mut *self.state.lock();
        let JournalEntry { core, anchor_slot, package_hash } = entry;
        let header = if *valid_len == 0 { HEADER } else { "" };
        let text = format!("{header}{core} {anchor_slot} {}\n", to_hex(&package_hash));
        (file.write_all_at(text.as_bytes(), *valid_len as u64))
            .and_then(|()| file.sync_data())
            .and_then(|()| if *valid_len == 0 { sync_directory(&self.path) } else { Ok(()) })
            .map_err(|source| JournalError::Io { path: self.path.clone(), source })?;
        *valid_len += text.len();
        entries.push(entry);
        Ok(())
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

fn read_locked(path: &Path) -> Result<(File, Vec<u8>), TryLockError> {
    use TryLockError::{Error, WouldBlock};
    let path = &resolve_target(path).map_err(Error)?;
    let mut options = File::options();
    let file = options.read(true).write(true).create(true).open(path).map_err(Error)?;
    file.try_lock()?;
    // The previous holder of the lock removed the file after it was opened here.
    if file.metadata().map_err(Error)?.nlink() == 0 {
        return Err(WouldBlock);
    }
    let mut contents = Vec::new();
    (&file).take(MAX_FILE_LEN as u64 + 1).read_to_end(&mut contents).map_err(Error)?;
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
fn parse_contents(contents: &[u8]) -> Option<(Vec<JournalEntry>, usize)> {
    // After a power loss, the unwritten part of a file reads as zeros.
    let text = str::from_utf8(contents).ok().filter(|text| text.len() <= MAX_FILE_LEN)?;
    if text.len() <= MAX_FIRST_WRITE_LEN && HEADER.starts_with(text.trim_end_matches('\0')) {
        return Some((Vec::new(), 0));
    }
    let complete_lines = &text[..=text.rfind('\n')?];
    let entries = complete_lines.strip_prefix(HEADER)?.lines().map(|line| {
        let mut fields = line.splitn(3, ' ');
        Some(JournalEntry {
            core: fields.next()?.parse().ok()?,
            anchor_slot: fields.next()?.parse().ok()?,
            package_hash: parse_hex(fields.next()?).ok()?,
        })
    });
    Some((entries.collect::<Option<_>>()?, complete_lines.len()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_entry(anchor_slot: Slot) -> JournalEntry {
        JournalEntry { core: 3, anchor_slot, package_hash: [7; 32].into() }
    }

    #[test]
    fn complete_entries_survive_truncation_at_any_length() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        let entries = [1_000_000, 2_000_000].map(build_entry);
        for entry in entries {
            Journal::open(&path).unwrap().append(entry).unwrap();
        }
        let contents = fs::read_to_string(&path).unwrap();
        for len in 0..=contents.len() {
            fs::write(&path, &contents[..len]).unwrap();
            Journal::open(&path).unwrap().append(build_entry(3)).unwrap();
            let complete_count = contents[..len].matches('\n').count().saturating_sub(1);
            let expected = [&entries[..complete_count], &[build_entry(3)]].concat();
            assert_eq!(Journal::open(&path).unwrap().list_entries(), expected);
        }
    }

    #[test]
    fn zeros_are_accepted_only_up_to_the_length_of_a_first_write() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        let entry = JournalEntry { core: CoreIndex::MAX, ..build_entry(Slot::MAX) };
        Journal::open(&path).unwrap().append(entry).unwrap();
        let len = fs::read(&path).unwrap().len();
        fs::write(&path, vec![0; len]).unwrap();
        assert_eq!(Journal::open(&path).unwrap().list_entries(), []);
        fs::write(&path, vec![0; len + 1]).unwrap();
        assert!(matches!(Journal::open(&path), Err(JournalError::Invalid(_))));
    }

    #[test]
    fn device_is_refused_and_a_file_that_replaced_the_journal_is_kept() {
        assert!(matches!(Journal::open("/dev/null"), Err(JournalError::Io { .. })));
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        let journal = Journal::open(&path).unwrap();
        crate::files::replace_file(&path, b"receipt").unwrap();
        journal.remove().unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"receipt");
    }

    #[test]
    fn locked_journal_and_other_file_are_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        let journal = Journal::open(&path).unwrap();
        assert!(matches!(Journal::open(&path), Err(JournalError::Locked(_))));
        journal.remove().unwrap();
        for contents in ["other data", "other data\n", &format!("{HEADER}3 x 0x07\n")] {
            fs::write(&path, contents).unwrap();
            assert!(matches!(Journal::open(&path), Err(JournalError::Invalid(_))));
        }
    }
}
