//! The file that lets a chain resume after a crash.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use coreguard_protocol::{
    RootIdentifier, WorkPackageHash,
    hex::{parse_hex, to_hex},
};
use coreguard_runtime::{Pool, run_blocking};
use parking_lot::Mutex;

use super::ChainSubmitter;
use crate::submit::{
    JournalEntry, JournalError,
    journal_file::{JournalFile, Line},
};

/// The file has the entries of between this many of the last blocks and twice as many.
const RETAINED_BLOCK_COUNT: u64 = 1_024 + ChainSubmitter::MAX_IN_FLIGHT as u64;

/// The packages that a [`ChainSubmitter`] has issued, each durable before it is sent.
///
/// It has the blocks in flight and at least 1,024 confirmed ones, but not their data. The file is
/// locked while a clone exists, or until the submitter is [closed](ChainSubmitter::close).
#[derive(Clone, Debug)]
pub struct ChainJournal {
    path: PathBuf,
    /// `None` once it is closed.
    file: Arc<Mutex<Option<JournalFile<ChainEntry>>>>,
}

/// One package of one block. Signing the block again with these values gives its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ChainEntry {
    pub block_index: u64,
    /// How the package names its parent, if it imports from it.
    pub link: Option<RootIdentifier>,
    pub package: JournalEntry,
}

impl Line for ChainEntry {
    const HEADER: &str = "coreguard-chain-journal 1\n";
    const MAX_LEN: usize = "18446744073709551615 package:0x ".len() + 64 + JournalEntry::MAX_LEN;
    const MAX_FILE_LEN: usize = 64 << 20;

    fn parse_line(line: &str) -> Option<Self> {
        let mut fields = line.splitn(3, ' ');
        let (block_index, link) = (fields.next()?.parse().ok()?, fields.next()?);
        let link = match link.split_once(':') {
            Some(("root", root)) => Some(RootIdentifier::Direct(parse_hex(root).ok()?)),
            Some(("package", hash)) => Some(RootIdentifier::Indirect(parse_hex(hash).ok()?)),
            None if link == "none" => None,
            _ => return None,
        };
        Some(Self { block_index, link, package: JournalEntry::parse_line(fields.next()?)? })
    }

    fn format_line(&self) -> String {
        let link = match self.link {
            Some(RootIdentifier::Direct(root)) => format!("root:{}", to_hex(&root)),
            Some(RootIdentifier::Indirect(hash)) => format!("package:{}", to_hex(&hash)),
            None => "none".into(),
        };
        format!("{} {link} {}", self.block_index, self.package.format_line())
    }
}

impl ChainJournal {
    /// Opens the journal at `path`, or creates an empty one. It blocks.
    pub fn open(path: impl Into<PathBuf>) -> Result<Self, JournalError> {
        let path = path.into();
        let file = JournalFile::<ChainEntry>::open(path.clone())?;
        Ok(Self { path, file: Arc::new(Mutex::new(Some(file))) })
    }

    /// Returns the file's path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the packages that have been issued for each block, oldest first.
    pub(super) async fn read_entries(&self) -> BTreeMap<u64, Vec<ChainEntry>> {
        let file = self.file.clone();
        run_blocking(Pool::Short, move || {
            let mut entries = BTreeMap::<_, Vec<_>>::new();
            for &entry in file.lock().iter().flat_map(JournalFile::entries) {
                entries.entry(entry.block_index).or_default().push(entry);
            }
            entries
        })
        .await
    }

    /// Returns once `entry` is durable.
    pub(super) async fn append(&self, entry: ChainEntry) -> Result<(), JournalError> {
        self.update_file(move |file| {
            let get_age = |old: &ChainEntry| entry.block_index.saturating_sub(old.block_index);
            if file.entries().first().is_some_and(|old| get_age(old) >= 2 * RETAINED_BLOCK_COUNT) {
                file.retain(|old| get_age(old) < RETAINED_BLOCK_COUNT)?;
            }
            if file.entries().contains(&entry) { Ok(()) } else { file.append(entry) }
        })
        .await
    }

    /// Forgets the rejected block `block_index`, and each package that descends from it by hash. Any
    /// other package of a later block may be certified, so its entry still guards against a fork.
    ///
    /// It keeps `other_hashes`, the packages of other content. A ledger has called them expired, but they
    /// may be certified in another network.
    pub(super) async fn remove_rejected(
        &self,
        block_index: u64,
        other_hashes: Vec<WorkPackageHash>,
    ) -> Result<(), JournalError> {
        self.update_file(move |file| {
            let mut entries = file.entries().to_vec();
            entries.sort_by_key(|entry| entry.block_index);
            let mut rejected = BTreeSet::new();
            for ChainEntry { block_index: index, link, package } in entries {
                let is_descendant = matches!(link, Some(RootIdentifier::Indirect(hash))
                    if rejected.contains(&(index.wrapping_sub(1), hash)));
                let is_other = other_hashes.contains(&package.package_hash);
                if (index == block_index && !is_other) || is_descendant {
                    rejected.insert((index, package.package_hash));
                }
            }
            file.retain(|entry| {
                !rejected.contains(&(entry.block_index, entry.package.package_hash))
            })
        })
        .await
    }

    /// Unlocks the file, after any write that is in progress.
    pub(super) async fn close(&self) {
        let file = self.file.clone();
        run_blocking(Pool::Short, move || drop(file.lock().take())).await;
    }

    async fn update_file(
        &self,
        update: impl FnOnce(&mut JournalFile<ChainEntry>) -> Result<(), JournalError> + Send + 'static,
    ) -> Result<(), JournalError> {
        let Self { path, file, .. } = self.clone();
        run_blocking(Pool::Short, move || match &mut *file.lock() {
            Some(file) => update(file),
            None => Err(JournalError::Io { path, source: io::Error::other("it is closed") }),
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Journal;

    fn build_entry(block_index: u64) -> ChainEntry {
        let links = [
            None,
            Some(RootIdentifier::Direct([1; 32].into())),
            Some(RootIdentifier::Indirect([2; 32].into())),
        ];
        let package = JournalEntry { core: 3, anchor_slot: 4, package_hash: [5; 32].into() };
        ChainEntry { block_index, link: links[block_index as usize % 3], package }
    }

    async fn reopen_journal(journal: ChainJournal) -> ChainJournal {
        assert!(matches!(ChainJournal::open(journal.path()), Err(JournalError::Locked(_))));
        journal.close().await;
        ChainJournal::open(journal.path()).unwrap()
    }

    #[tokio::test]
    async fn compaction_and_rejection_keep_the_other_entries_and_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        let journal = ChainJournal::open(directory.path().join("journal")).unwrap();
        let kept_indices = [1, 2, 3].map(|offset| RETAINED_BLOCK_COUNT + offset);
        let last_index = 2 * RETAINED_BLOCK_COUNT;
        for index in
            [0, RETAINED_BLOCK_COUNT].into_iter().chain(kept_indices).chain([last_index; 2])
        {
            journal.append(build_entry(index)).await.unwrap();
        }
        let journal = reopen_journal(journal).await;
        let expected = kept_indices.into_iter().chain([last_index]).map(build_entry);
        assert!(journal.read_entries().await.values().flatten().copied().eq(expected));
        for index in [kept_indices[1], kept_indices[2], last_index] {
            journal.remove_rejected(index, Vec::new()).await.unwrap();
        }
        // A submitter that starts with a clone sees the changes of an earlier one.
        assert!(journal.clone().read_entries().await.keys().eq(&kept_indices[..1]));
        assert!(reopen_journal(journal).await.read_entries().await.keys().eq(&kept_indices[..1]));
    }

    #[tokio::test]
    async fn rejection_keeps_the_later_packages_that_may_be_certified() {
        let directory = tempfile::tempdir().unwrap();
        let journal = ChainJournal::open(directory.path().join("journal")).unwrap();
        let name_hash = |id| Some(RootIdentifier::Indirect([id; 32].into()));
        let name_root = Some(RootIdentifier::Direct([1; 32].into()));
        // The tens digit of a package's ID is its block index.
        let links = [
            (10, None),
            (20, name_hash(10)),
            (30, name_hash(20)),
            (21, name_root),
            (31, name_hash(21)),
            (40, None),
        ];
        for (id, link) in links {
            let package = JournalEntry { core: 0, anchor_slot: 0, package_hash: [id; 32].into() };
            journal
                .append(ChainEntry { block_index: (id / 10).into(), link, package })
                .await
                .unwrap();
        }
        journal.remove_rejected(1, vec![[10; 32].into()]).await.unwrap();
        assert_eq!(journal.read_entries().await.into_values().flatten().count(), links.len());
        journal.remove_rejected(1, Vec::new()).await.unwrap();
        let entries = journal.read_entries().await.into_values().flatten();
        assert!(entries.map(|entry| entry.package.package_hash.0[0]).eq([21, 31, 40]));
    }

    #[tokio::test]
    async fn each_kind_of_journal_refuses_the_file_of_the_other() {
        let directory = tempfile::tempdir().unwrap();
        let [chain_path, work_path] = ["chain", "work"].map(|name| directory.path().join(name));
        let journal = ChainJournal::open(&chain_path).unwrap();
        journal.append(build_entry(0)).await.unwrap();
        journal.close().await;
        Journal::open(&work_path).unwrap().append(build_entry(0).package).unwrap();
        assert!(matches!(Journal::open(chain_path), Err(JournalError::Invalid(_))));
        assert!(matches!(ChainJournal::open(work_path), Err(JournalError::Invalid(_))));
    }
}
