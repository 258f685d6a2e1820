//! The file that lets a submission resume after a crash.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use coreguard_protocol::{
    CoreIndex, Slot, WorkPackageHash,
    hex::{parse_hex, to_hex},
};
use parking_lot::Mutex;

use super::journal_file::{JournalFile, Line};

/// Why a [`Journal`] or a [`ChainJournal`](crate::ChainJournal) is unusable.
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
    file: Arc<Mutex<JournalFile<JournalEntry>>>,
}

/// One package that may have been sent. [`Work::restore_package`](crate::Work::restore_package) gives its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct JournalEntry {
    pub core: CoreIndex,
    pub anchor_slot: Slot,
    pub package_hash: WorkPackageHash,
}

impl Line for JournalEntry {
    const HEADER: &str = "coreguard-journal 1\n";
    const MAX_LEN: usize = "65535 4294967295 0x\n".len() + 64;
    /// About 12,000 entries.
    const MAX_FILE_LEN: usize = 1 << 20;

    fn parse_line(line: &str) -> Option<Self> {
        let mut fields = line.splitn(3, ' ');
        Some(Self {
            core: fields.next()?.parse().ok()?,
            anchor_slot: fields.next()?.parse().ok()?,
            package_hash: parse_hex(fields.next()?).ok()?,
        })
    }

    fn format_line(&self) -> String {
        format!("{} {} {}\n", self.core, self.anchor_slot, to_hex(&self.package_hash))
    }
}

impl Journal {
    /// Opens the journal at `path`, or creates an empty one. It blocks.
    pub fn open(path: impl Into<PathBuf>) -> Result<Self, JournalError> {
        let path = path.into();
        Ok(Self { file: Arc::new(Mutex::new(JournalFile::open(path.clone())?)), path })
    }

    /// Returns the file's path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the packages that may have been sent, oldest first.
    pub fn list_entries(&self) -> Vec<JournalEntry> {
        self.file.lock().entries().to_vec()
    }

    /// Deletes the file, after which the same work would be published again. It blocks.
    pub fn remove(self) -> Result<(), JournalError> {
        self.file.lock().remove()
    }

    /// Blocks until `entry` is durable.
    pub(super) fn append(&self, entry: JournalEntry) -> Result<(), JournalError> {
        self.file.lock().append(entry)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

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
            let line_ends = contents.match_indices('\n').skip(1);
            let complete_count = line_ends.filter(|&(index, _)| index <= len).count();
            let expected = [&entries[..complete_count], &[build_entry(3)]].concat();
            assert_eq!(Journal::open(&path).unwrap().list_entries(), expected);
        }
    }

    #[test]
    fn journal_that_another_program_has_saved_keeps_every_entry() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        let entries = [1, 2, 3, 4].map(build_entry);
        let text =
            [JournalEntry::HEADER, &entries[0].format_line(), &entries[1].format_line()].concat();
        let crlf_text = text.replace('\n', "\r\n");
        let padded_text = text.replace('\n', " \n") + &"\n".repeat(200);
        let marked_text = format!("\u{feff}{text}");
        for contents in
            [text.trim_end(), &crlf_text, crlf_text.trim_end(), &padded_text, &marked_text]
        {
            fs::write(&path, contents).unwrap();
            let journal = Journal::open(&path).unwrap();
            assert_eq!(journal.list_entries(), entries[..2], "{contents:?}");
            entries[2..].iter().for_each(|&entry| journal.append(entry).unwrap());
            drop(journal);
            assert_eq!(Journal::open(&path).unwrap().list_entries(), entries, "{contents:?}");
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
        for contents in
            ["other data", "other data\n", &format!("{}3 x 0x07\n", JournalEntry::HEADER)]
        {
            fs::write(&path, contents).unwrap();
            assert!(matches!(Journal::open(&path), Err(JournalError::Invalid(_))));
        }
    }
}
