//! The layout of a data directory, and file operations whose errors name the path.
//!
//! `docs/storage.md` lists the main files. These are the small ones:
//!
//! | Path | Content | If it is lost or damaged |
//! |---|---|---|
//! | `logs/~reserve` | The disk space of the next ticket pool: about 1 KiB per ticket | Its content is never read |
//! | `state/tagged-connection-ids` | That a release after 0.3.0 has run here | Any unknown connection gets a stateless reset for 10 minutes |
//! | `state/lost-end` | The slot before which the store has lost records | A damaged file counts as a new loss |
//! | `state/ledger-inherited` | The undecided entries that the predecessor held | They are read again if the predecessor still answers |
//! | `state/roster-proofs` | One signed head for each third of the validators that was replaced | Other validators prove those replacements |
//! | `state/expired-roots-SLOT-NUMBER` | The hash and segments root of each deleted shard in 120 bytes, and the root of each expired event in 40, for another retention period | Audits of importers rely on the other validators |
//! | `state/indexed-events` | The events whose roots are in those files | The roots of all expired events are added again |
//! | `state/running-time` | The retention time that an earlier release reached. Only the ledger's first block uses it. | The oldest stored slot stands in, so deletion may be late |
//! | `state/parent-packages-SLOT-ffffffff` | This validator's part of the packages that retained reports name, at 4/3 of their encoded size, for two retention periods | Copied from the other holders at the first start after a file is lost or a read has found damage |
//! | `state/scrub`, `state/parent-search`, `state/revalidation` | The progress of the background scans, and the known damage | The scan starts again |
//! | `state/custody-cursor` | Which of the ledger's events were compared with the store, and the entries that each section had then | All retained events are compared again |
//! | `state/closed-slots`, `state/checkpoint`, `state/quarantined-reports`, `logs/unclaimed-reports` | The unclaimed reports. Only earlier releases write the first two. Before the ledger's first block, the third is kept current for a rollback. | The validator counts as a lost disk for an `Expired` of release 0.3.0 |

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use bytes::Bytes;

use crate::aligned::{DIRECT_ALIGNMENT, get_misalignment, reset_aligned};
use crate::error::WithPath;
use crate::{Error, File, FileLock, FileSystem};

pub const IDENTITY_FILE: &str = "identity";
pub const SIGNING_FILE: &str = "signing";
pub const SECTIONS: &str = "sections";
pub const INDEX: &str = "index";
pub const STATE: &str = "state";
pub const LOGS: &str = "logs";
pub const LEDGER: &str = "ledger";
const LOCK_FILE: &str = "lock";

/// A data directory. Methods take names relative to its root.
#[derive(Clone)]
pub struct Directory {
    pub file_system: Arc<dyn FileSystem>,
    pub root: PathBuf,
    /// Shared by all clones, so the directory stays locked while any part of a store can write.
    lock: Option<Arc<DirectoryLock>>,
}

/// Fields are dropped in order, so `token` outlives the lock.
struct DirectoryLock {
    _lock: FileLock,
    token: Arc<()>,
}

/// Observes the lock of a data directory without holding it.
#[derive(Clone)]
pub struct LockWatcher(Weak<()>);

impl LockWatcher {
    /// Returns `false` once the directory can be opened again.
    pub fn is_locked(&self) -> bool {
        self.0.strong_count() > 0
    }
}

/// An open file and its path.
#[derive(Clone)]
pub struct NamedFile {
    pub file: Arc<dyn File>,
    pub path: PathBuf,
}

/// Returns the name of the file `name` in `subdirectory`, after validating the caller's `name`.
pub fn join_name(subdirectory: &str, name: &str) -> Result<String, Error> {
    let is_portable = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if name.len() > 128 || matches!(name, "" | "." | "..") || !name.bytes().all(is_portable) {
        return Err(Error::InvalidName { name: name.to_owned() });
    }
    Ok(format!("{subdirectory}/{name}"))
}

/// Maps the error for an absent file to `None`.
pub fn allow_absent<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::Io { source, .. }) if source.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

impl Directory {
    /// Names an existing directory, without locking it.
    pub fn new(file_system: Arc<dyn FileSystem>, root: PathBuf) -> Self {
        Self { file_system, root, lock: None }
    }

    /// Creates the subdirectories and takes the lock.
    pub fn create_and_lock(self) -> Result<Self, Error> {
        for path in [SECTIONS, INDEX, STATE, LOGS, LEDGER].map(|name| self.get_path(name)) {
            self.file_system.create_directory(&path).with_path(&path)?;
        }
        let path = self.get_path(LOCK_FILE);
        match self.file_system.lock(&path) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                Err(Error::Locked { directory: self.root })
            }
            result => {
                let lock = DirectoryLock { _lock: result.with_path(&path)?, token: Arc::default() };
                Ok(Self { lock: Some(Arc::new(lock)), ..self })
            }
        }
    }

    pub fn watch_lock(&self) -> LockWatcher {
        LockWatcher(self.lock.as_ref().map_or_else(Weak::new, |lock| Arc::downgrade(&lock.token)))
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        if name.is_empty() { self.root.clone() } else { self.root.join(name) }
    }

    pub fn open(&self, name: &str) -> Result<NamedFile, Error> {
        let path = self.get_path(name);
        Ok(NamedFile { file: self.file_system.open(&path, false).with_path(&path)?, path })
    }

    /// Creates an empty file, or truncates an existing one.
    pub fn create(&self, name: &str) -> Result<NamedFile, Error> {
        let path = self.get_path(name);
        let file = NamedFile { file: self.file_system.open(&path, true).with_path(&path)?, path };
        file.set_len(0)?;
        Ok(file)
    }

    /// Reads the whole file `name` with [`Self::salvage_range`].
    pub fn read_file(&self, name: &str) -> Result<Option<Bytes>, Error> {
        let file = allow_absent(self.open(name))?;
        file.map(|file| self.salvage_range(&file, 0, file.get_len()? as usize)).transpose()
    }

    /// As [`NamedFile::read`], with zeros in place of unreadable blocks. All content has checksums,
    /// so such a block is damage like any other, and hides only the data in it.
    pub fn salvage_range(&self, file: &NamedFile, offset: u64, len: usize) -> Result<Bytes, Error> {
        file.read(offset, len).or_else(|_| {
            let end = file.get_len()?.min(offset + len as u64);
            let (mut data, mut start) = (Vec::new(), offset);
            while start < end {
                let len = (DIRECT_ALIGNMENT - get_misalignment(start)).min((end - start) as usize);
                let block = self.read_if_readable(file, start, len)?;
                data.extend(block.unwrap_or_else(|| vec![0; len].into()));
                start += len as u64;
            }
            Ok(data.into())
        })
    }

    /// As [`NamedFile::read`], but returns `None` if the range has an unreadable block.
    ///
    /// A device that also fails to read `IDENTITY_FILE` is an error: its data may be intact, and
    /// must not be recorded as lost.
    pub fn read_if_readable(
        &self,
        file: &NamedFile,
        offset: u64,
        len: usize,
    ) -> Result<Option<Bytes>, Error> {
        file.read(offset, len).map(Some).or_else(|_| {
            self.check_readable()?;
            Ok(file.read(offset, len).ok())
        })
    }

    /// Reads `identity` from the device.
    pub fn check_readable(&self) -> Result<(), Error> {
        self.open(IDENTITY_FILE)?.read_direct(0, DIRECT_ALIGNMENT).map(drop)
    }

    /// Atomically and durably replaces the content of `name`.
    pub fn replace_file(&self, name: &str, content: &[u8]) -> Result<NamedFile, Error> {
        Ok(self.replace_file_with(name, |file| file.write(content, 0))?.0)
    }

    /// Atomically and durably replaces `name` with the file that `write` fills.
    pub fn replace_file_with<T>(
        &self,
        name: &str,
        write: impl FnOnce(&NamedFile) -> Result<T, Error>,
    ) -> Result<(NamedFile, T), Error> {
        let temporary = self.create_replacement(name)?;
        let value = write(&temporary).inspect_err(|_| self.discard_replacement(name))?;
        Ok((self.commit_replacement(name, &temporary)?, value))
    }

    /// Creates the empty file that [`Self::commit_replacement`] will give the name `name`.
    pub fn create_replacement(&self, name: &str) -> Result<NamedFile, Error> {
        // `join_name` rejects '~', so this cannot be a caller's file.
        self.create(&format!("{name}~"))
    }

    /// Frees the space of the replacement of `name`. The caller needs an earlier error, not this one.
    pub fn discard_replacement(&self, name: &str) {
        let _ = self.remove(&format!("{name}~"));
    }

    /// Atomically and durably replaces `name` with `temporary`, and opens it again.
    pub fn commit_replacement(
        &self,
        name: &str,
        temporary: &NamedFile,
    ) -> Result<NamedFile, Error> {
        temporary.sync().inspect_err(|_| self.discard_replacement(name))?;
        self.file_system
            .rename(&temporary.path, &self.get_path(name))
            .with_path(&temporary.path)?;
        self.sync(name.rsplit_once('/').map_or("", |(parent, _)| parent))?;
        self.open(name)
    }

    /// Removes `name` if it exists.
    pub fn remove(&self, name: &str) -> Result<(), Error> {
        let path = self.get_path(name);
        allow_absent(self.file_system.remove(&path).with_path(&path)).map(drop)
    }

    /// Returns the sorted entry names of `subdirectory`.
    pub fn list(&self, subdirectory: &str) -> Result<Vec<String>, Error> {
        let path = self.get_path(subdirectory);
        let mut names = self.file_system.list(&path).with_path(&path)?;
        names.sort();
        Ok(names)
    }

    /// Makes the entries of `subdirectory` durable. The empty name is the root.
    pub fn sync(&self, subdirectory: &str) -> Result<(), Error> {
        let path = self.get_path(subdirectory);
        self.file_system.sync_directory(&path).with_path(&path)
    }
}

impl NamedFile {
    /// Reads `len` bytes, or fewer at the end of the file.
    pub fn read(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let mut buffer = vec![0; len];
        let count = self.file.read_at(&mut buffer, offset).with_path(&self.path)?;
        buffer.truncate(count);
        Ok(buffer.into())
    }

    pub fn write(&self, data: &[u8], offset: u64) -> Result<(), Error> {
        self.file.write_at(data, offset).with_path(&self.path)
    }

    /// As [`Self::read`], but bypasses the page cache.
    pub fn read_direct(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let skipped_len = get_misalignment(offset);
        let padded_len = (skipped_len + len).next_multiple_of(DIRECT_ALIGNMENT);
        let mut buffer = Vec::new();
        reset_aligned(&mut buffer, padded_len);
        let start = buffer.len();
        buffer.resize(start + padded_len, 0);
        let read = self.file.read_direct(&mut buffer[start..], offset - skipped_len as u64);
        let count = read.with_path(&self.path)?.clamp(skipped_len, skipped_len + len);
        Ok(Bytes::from(buffer).slice(start + skipped_len..start + count))
    }

    /// `data` and `offset` must be aligned.
    pub fn write_direct(&self, data: &[u8], offset: u64) -> Result<(), Error> {
        self.file.write_direct(data, offset).with_path(&self.path)
    }

    pub fn get_len(&self) -> Result<u64, Error> {
        self.file.get_len().with_path(&self.path)
    }

    pub fn set_len(&self, len: u64) -> Result<(), Error> {
        self.file.set_len(len).with_path(&self.path)
    }

    pub fn sync(&self) -> Result<(), Error> {
        self.file.sync().with_path(&self.path)
    }

    pub fn discard_range(&self, range: std::ops::Range<u64>) -> Result<(), Error> {
        self.file.discard_range(range).with_path(&self.path)
    }

    pub fn prefetch_range(&self, range: std::ops::Range<u64>) {
        self.file.prefetch_range(range);
    }

    pub fn evict_range(&self, range: std::ops::Range<u64>) {
        self.file.evict_range(range);
    }
}
