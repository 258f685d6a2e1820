//! Discards what a killed process had not synced.
//!
//! The node's [`JournalingFileSystem`] keeps two things beside its data directory. `durable/`
//! mirrors the directory with hard links, and is updated when a directory is synced. `undo/` has
//! one log per inode with the bytes and length that each write replaced, and a sync empties it.
//! Both outlive a process, so what one crash leaves unsynced is still lost in a later power loss.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs,
    io::{self, Write},
    os::unix::fs::{DirEntryExt, FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, Weak},
};

use coreguard_protocol::codec::{Decode, Encode};
use coreguard_store::{File, FileId, FileLock, FileSystem, OsFileSystem};
use parking_lot::Mutex;

use super::disk::{allow_absent, remove_tree, transfer_tree};
use crate::history::HistoryReader;

/// The state of a file before one write or length change.
#[derive(Encode, Decode)]
struct UndoRecord {
    len: u64,
    offset: u64,
    bytes: Vec<u8>,
}

/// The journal of one data directory.
#[derive(Clone, Debug)]
pub struct Journal {
    /// The node's data directory.
    pub data_directory: PathBuf,
    /// A directory on the same file system, outside `data_directory`.
    pub directory: PathBuf,
}

impl Journal {
    /// Starts the journal, unless it exists, with the data directory's contents as durable.
    pub fn prepare(&self) -> io::Result<()> {
        if self.directory.exists() {
            return Ok(());
        }
        fs::create_dir_all(self.get_undo_directory())?;
        fs::create_dir_all(&self.data_directory)?;
        transfer_tree(&self.data_directory, &self.get_durable_root(), &|source, target| {
            fs::hard_link(source, target)
        })
    }

    /// Reverts the data directory to its durable state and ends the journal. The node is dead.
    pub fn discard_unsynced(&self) -> io::Result<()> {
        if !self.directory.exists() {
            return Ok(());
        }
        remove_tree(&self.data_directory)?;
        transfer_tree(&self.get_durable_root(), &self.data_directory, &|source, target| {
            self.undo_writes(source)?;
            fs::hard_link(source, target)
        })?;
        remove_tree(&self.directory)
    }

    fn undo_writes(&self, path: &Path) -> io::Result<()> {
        let file = fs::File::options().write(true).open(path)?;
        let log = allow_absent(HistoryReader::open(&self.get_log_path(file.metadata()?.ino())))?;
        // A truncated last record is ignored: its write had not started.
        let records: Vec<UndoRecord> = log.into_iter().flatten().collect();
        records.iter().rev().try_for_each(|record| {
            file.write_all_at(&record.bytes, record.offset)?;
            file.set_len(record.len)
        })
    }

    fn get_durable_root(&self) -> PathBuf {
        self.directory.join("durable")
    }

    fn get_undo_directory(&self) -> PathBuf {
        self.directory.join("undo")
    }

    fn get_log_path(&self, inode: u64) -> PathBuf {
        self.get_undo_directory().join(inode.to_string())
    }

    fn get_mirror(&self, directory: &Path) -> io::Result<PathBuf> {
        let relative = directory.strip_prefix(&self.data_directory).map_err(io::Error::other)?;
        Ok(self.get_durable_root().join(relative))
    }

    /// Makes the mirror of `directory` list the same files.
    fn commit_entries(&self, directory: &Path) -> io::Result<()> {
        let mirror = self.get_mirror(directory)?;
        let (current, durable) = (list_inodes(directory)?, list_inodes(&mirror)?);
        let temporary = self.directory.join("link");
        for (name, _) in current.iter().filter(|&(name, inode)| durable.get(name) != Some(inode)) {
            allow_absent(fs::remove_file(&temporary))?;
            fs::hard_link(directory.join(name), &temporary)?;
            fs::rename(&temporary, mirror.join(name))?;
        }
        let mut removed_names = durable.keys().filter(|&name| !current.contains_key(name));
        removed_names.try_for_each(|name| fs::remove_file(mirror.join(name)))
    }
}

fn list_inodes(directory: &Path) -> io::Result<BTreeMap<OsString, u64>> {
    let mut inodes = BTreeMap::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            inodes.insert(entry.file_name(), entry.ino());
        }
    }
    Ok(inodes)
}

/// The operating system's file system, with a [`Journal`] of everything that is not synced.
pub struct JournalingFileSystem {
    journal: Journal,
    /// Open files by inode. The lock also serializes changes to directories.
    files: Mutex<BTreeMap<u64, Weak<JournaledFile>>>,
}

struct JournaledFile {
    file: Arc<dyn File>,
    /// Locked during a write or sync, so that a sync covers exactly the logged writes.
    log: Mutex<fs::File>,
}

impl JournalingFileSystem {
    /// Continues `journal`, which is prepared.
    pub fn new(journal: Journal) -> Self {
        Self { journal, files: Mutex::default() }
    }
}

impl FileSystem for JournalingFileSystem {
    fn open(&self, path: &Path, create: bool) -> io::Result<Arc<dyn File>> {
        let mut files = self.files.lock();
        let is_new = !path.exists();
        let file = OsFileSystem.open(path, create)?;
        let inode = fs::metadata(path)?.ino();
        if let Some(file) = files.get(&inode).and_then(Weak::upgrade) {
            return Ok(file);
        }
        let log_path = self.journal.get_log_path(inode);
        let log = fs::File::options().append(true).create(true).open(&log_path)?;
        // A new file may reuse a deleted one's inode, and a crash may have truncated a record.
        let records = HistoryReader::<UndoRecord>::open(&log_path)?.filter(|_| !is_new);
        log.set_len(records.map(|record| record.encoded_size() as u64).sum())?;
        let file = Arc::new(JournaledFile { file, log: Mutex::new(log) });
        files.insert(inode, Arc::downgrade(&file));
        Ok(file)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let _files = self.files.lock();
        OsFileSystem.rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let _files = self.files.lock();
        OsFileSystem.remove(path)
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        OsFileSystem.list(directory)
    }

    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        fs::create_dir_all(self.journal.get_mirror(directory)?)?;
        OsFileSystem.create_directory(directory)
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        let _files = self.files.lock();
        OsFileSystem.sync_directory(directory)?;
        self.journal.commit_entries(directory)
    }

    fn get_file_id(&self, path: &Path) -> io::Result<FileId> {
        OsFileSystem.get_file_id(path)
    }

    fn lock(&self, path: &Path) -> io::Result<FileLock> {
        OsFileSystem.lock(path)
    }
}

impl JournaledFile {
    /// Logs the existing bytes from `offset` to `end`, then runs `change`.
    fn apply(&self, offset: u64, end: u64, change: impl Fn() -> io::Result<()>) -> io::Result<()> {
        let mut log = self.log.lock();
        let len = self.file.get_len()?;
        let mut bytes = vec![0; end.min(len).saturating_sub(offset) as usize];
        self.file.read_at(&mut bytes, offset)?;
        log.write_all(&UndoRecord { len, offset, bytes }.encode())?;
        change()
    }
}

impl File for JournaledFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.file.read_at(buffer, offset)
    }

    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.apply(offset, offset + data.len() as u64, || self.file.write_at(data, offset))
    }

    fn read_direct(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.file.read_direct(buffer, offset)
    }

    fn write_direct(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.apply(offset, offset + data.len() as u64, || self.file.write_direct(data, offset))
    }

    fn get_len(&self) -> io::Result<u64> {
        self.file.get_len()
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.apply(len, u64::MAX, || self.file.set_len(len))
    }

    fn sync(&self) -> io::Result<()> {
        let log = self.log.lock();
        self.file.sync()?;
        log.set_len(0)
    }
}
