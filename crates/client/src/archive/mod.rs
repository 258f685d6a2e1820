//! Keeps certified packages beyond their retention, in a store that nobody has to trust.
//!
//! | Module | Duty |
//! |---|---|
//! | `objects` | The paths and formats of the objects |
//! | `contents` | The object with a package's exports and bundle |
//! | `events` | Reads and verifies events, guarantees and proofs |
//! | `packages` | Reads and verifies data, and chooses between the network and the archive |
//! | `present_proofs` | Proves an archived event against the present head |
//! | `writer` | Copies one core |
//! | `locations` | Writes the events of a package hash |
//! | `checked_store`, `progress`, `proofs` | The writer's checks of its store, its progress and old records |

mod checked_store;
mod contents;
mod events;
mod locations;
mod objects;
mod packages;
mod present_proofs;
mod progress;
mod proofs;
mod writer;

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;
use coreguard_protocol::{CoreIndex, Slot, WorkPackageHash, hex::to_hex};
use futures::future::BoxFuture;

pub(crate) use self::objects::Archive;
pub use self::{
    objects::{ArchiveProgress, ArchiveSelection},
    writer::ArchiveWriter,
};
use crate::{Client, Error};

/// The objects of an archive. The crate `coreguard-archive` implements it for directories and S3.
pub trait ArchiveStore: Send + Sync {
    /// Returns the bytes of the object at `path` that are within the non-empty `range`, which may be
    /// none. It returns `None` if there is no such object.
    fn get_range<'a>(
        &'a self,
        path: &'a str,
        range: Range<u64>,
    ) -> BoxFuture<'a, io::Result<Option<Bytes>>>;

    /// Atomically and durably replaces the object at `path` by the concatenation of `parts`.
    fn put_object<'a>(&'a self, path: &'a str, parts: Vec<Bytes>) -> BoxFuture<'a, io::Result<()>>;
}

/// Why an archive has not supplied or stored something. Only after `Store` can a retry succeed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ArchiveError {
    #[error("cannot access the archive's object {path}: {source}")]
    Store { path: String, source: io::Error },
    #[error(
        "the archive has no object {0}; check its URL, and that it copies this core and builder"
    )]
    Missing(String),
    #[error(
        "the archive's object {0} is damaged; restore it from another copy, or run \
         `coreguard archive --verify` before its package expires"
    )]
    Damaged(String),
    #[error("the archive has event {index} of core {core}, but its package was not copied")]
    NotCopied { core: CoreIndex, index: u64 },
    #[error("package {} was archived without its bundle, since its shards were no valid encoding", to_hex(.0))]
    NoBundle(WorkPackageHash),
    #[error("the archive of core {core} starts after slot {first_slot}")]
    LateStart { core: CoreIndex, first_slot: Slot },
    #[error(
        "archived event {index} of core {core} has no valid signatures of the present validators, \
         and the later events do not link it to their ledger: {source}"
    )]
    Unlinked { core: CoreIndex, index: u64, source: Box<ArchiveError> },
    #[error("the archive of core {core} copies {saved}; use those values, or another store")]
    OtherSelection { core: CoreIndex, saved: ArchiveSelection },
    #[error("the client has no archive")]
    NotConfigured,
}

impl Client {
    /// Returns a client that reads from the archive in `store` what the validators no longer have, and
    /// verifies it. That applies to bundles, segments, files, audits, [`Self::fetch_events`], finality
    /// proofs and [`Self::follow_ledger`]. [`Self::find_archived_guarantee`] is its lookup.
    pub fn with_archive(&self, store: Arc<dyn ArchiveStore>) -> Self {
        let mut client = self.clone();
        client.archive = Some(Arc::new(Archive::new(store, self.network().id())));
        client
    }

    /// Returns whether the client is a result of [`Self::with_archive`].
    pub fn has_archive(&self) -> bool {
        self.archive.is_some()
    }

    fn get_archive(&self) -> Result<&Archive, ArchiveError> {
        self.archive.as_deref().ok_or(ArchiveError::NotConfigured)
    }
}

/// Returns `None` for a fault of the archive, and keeps the errors that a retry may cure.
fn ignore_fault<T>(result: Result<T, impl Into<Error>>) -> Result<Option<T>, Error> {
    match result.map_err(Into::into) {
        Err(error) if error.is_archive_fault() => Ok(None),
        result => result.map(Some),
    }
}
