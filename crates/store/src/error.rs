//! Error types.

use std::io;
use std::path::{Path, PathBuf};

use hex::encode;

use crate::Hash;

/// The failure of a store operation.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file system failed. The operation may be retried.
    #[error("I/O error on {path}: {source}")]
    Io { path: PathBuf, source: io::Error },
    /// Another store has the directory open.
    #[error(
        "data directory {directory} is locked by another process; stop it, or use another directory"
    )]
    Locked { directory: PathBuf },
    /// The directory has a format that this build does not read.
    #[error(
        "data directory has format version {found}; this build supports up to version {supported}"
    )]
    UnsupportedVersion { found: u32, supported: u32 },
    /// The directory was created for another network.
    #[error("data directory belongs to network 0x{}, not 0x{}", encode(found), encode(expected))]
    WrongNetwork { found: Hash, expected: Hash },
    /// The directory was created for another validator key.
    #[error("data directory belongs to validator 0x{}, not 0x{}", encode(found), encode(expected))]
    WrongValidator { found: [u8; 32], expected: [u8; 32] },
    /// A section has another network, validator key or format version than its directory.
    #[error("section {path} comes from another data directory; move it back. That {cause}")]
    ForeignSection { path: PathBuf, cause: Box<Error> },
    /// A state or identity file failed its checksum.
    #[error("file {path} is damaged")]
    DamagedFile { path: PathBuf },
    /// An index page is unreadable. The next `Store::maintain` rebuilds the file.
    #[error("page {page} of index file {path} is damaged; the file will be rebuilt")]
    DamagedIndex { path: PathBuf, page: u64 },
    /// The answer may depend on records that `Store::rebuild_index` has yet to reach.
    #[error("the index is being rebuilt from the sections")]
    IndexIncomplete,
    /// A record is unreadable. `Store::take_damaged` reports it.
    #[error("the stored record of report 0x{} is damaged", encode(report_hash))]
    Damaged { report_hash: Hash },
    /// The record was expired after it was found.
    #[error("the record of report 0x{} has expired", encode(report_hash))]
    Expired { report_hash: Hash },
    /// The record holds only a guarantee.
    #[error("no shard is stored for report 0x{}", encode(report_hash))]
    NoShard { report_hash: Hash },
    /// A requested segment shard does not exist.
    #[error("segment index {index} is out of range: the record has {count} segment shards")]
    SegmentOutOfRange { index: u16, count: usize },
    /// A record passed to `Store::append` is malformed. No record of the call was stored.
    #[error("invalid record for report 0x{}: {reason}", encode(report_hash))]
    InvalidRecord { report_hash: Hash, reason: String },
    /// The input exceeds a size limit.
    #[error("{subject} of {len} bytes exceeds the limit of {limit} bytes")]
    TooLarge { subject: &'static str, len: usize, limit: usize },
    /// A state or log name is not a portable file name.
    #[error("name {name:?} must be 1 to 128 characters from A-Z, a-z, 0-9, '-', '_' and '.'")]
    InvalidName { name: String },
    /// A `Log` with this name is still alive.
    #[error("log {name:?} is already open")]
    LogInUse { name: String },
    /// A write to a `CheckpointLog` has failed, and no `replace` has succeeded since.
    #[error("log {path} accepts no append until it has a new checkpoint, because a write failed")]
    CheckpointNeeded { path: PathBuf },
}

impl Error {
    /// Returns whether a write has failed for lack of disk space.
    pub fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { source, .. } if matches!(source.kind(), StorageFull | QuotaExceeded))
    }
}

/// The reason that a report must not be signed.
#[derive(Debug, thiserror::Error)]
pub enum SigningError {
    /// Another report is recorded for the package.
    #[error("report 0x{} is already recorded for this package", encode(recorded))]
    Conflict { recorded: Hash },
    /// The package is old enough to have been signed in history that the log may lack.
    #[error("the package is not in the signing log and is anchored before its complete history")]
    Unrecorded,
    /// The pair could not be made durable.
    #[error(transparent)]
    Store(#[from] Error),
}

/// Attaches a path to an I/O error.
pub(crate) trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T, Error>;
}

impl<T> WithPath<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T, Error> {
        self.map_err(|source| Error::Io { path: path.to_owned(), source })
    }
}

pub(crate) fn check_max_len(subject: &'static str, len: usize, limit: usize) -> Result<(), Error> {
    if len > limit { Err(Error::TooLarge { subject, len, limit }) } else { Ok(()) }
}
