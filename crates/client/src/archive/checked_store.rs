//! The store as a writer uses it. It can be replaced at any time, as by a mount, and single objects
//! can be unreadable, as on a bad sector.

use std::{collections::BTreeSet, io, ops::Range, sync::Arc};

use bytes::Bytes;
use coreguard_protocol::NetworkId;
use futures::{
    FutureExt,
    future::{BoxFuture, try_join_all},
};
use parking_lot::Mutex;

use super::{Archive, ArchiveError, ArchiveStore};

/// An object counts as damaged after this many failed reads, if the store works after each of them.
const MAX_READ_COUNT: usize = 2;

/// Remembers its puts, and returns an unreadable object as an empty one, which is damaged.
pub(super) struct CheckedStore {
    store: Arc<dyn ArchiveStore>,
    /// The same store.
    archive: Archive,
    unconfirmed_paths: Mutex<BTreeSet<String>>,
}

impl CheckedStore {
    pub fn new(store: Arc<dyn ArchiveStore>, network_id: NetworkId) -> Self {
        let archive = Archive::new(store.clone(), network_id);
        Self { store, archive, unconfirmed_paths: Mutex::default() }
    }

    /// Fails unless the store has each object that was put since the last call that has returned.
    pub async fn confirm_puts(&self) -> Result<(), ArchiveError> {
        let paths = self.unconfirmed_paths.lock().clone();
        let reads = paths.iter().map(|path| self.archive.get_range(path, 0..1));
        let result = try_join_all(Vec::from_iter(reads)).await;
        self.unconfirmed_paths.lock().clear();
        result.map(drop).map_err(|error| match error {
            ArchiveError::Missing(path) => {
                let message = "it is missing after its write, so the store may have been replaced";
                ArchiveError::Store { path, source: io::Error::other(message) }
            }
            error => error,
        })
    }

    /// Returns whether the store accepts a put and returns its object.
    async fn is_working(&self) -> bool {
        let path = self.archive.get_probe_path();
        self.archive.put_value(&path, Bytes::from_static(&[0])).await.is_ok()
            && self.archive.get_range(&path, 0..1).await.is_ok()
    }

    async fn read_range(&self, path: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        for _ in 0..MAX_READ_COUNT {
            match self.store.get_range(path, range.clone()).await {
                Err(error) if self.is_working().await => {
                    tracing::warn!(path, %error, "cannot read an object, but the store works");
                }
                result => return result,
            }
        }
        Ok(Some(Bytes::new()))
    }
}

impl ArchiveStore for CheckedStore {
    fn get_range<'a>(
        &'a self,
        path: &'a str,
        range: Range<u64>,
    ) -> BoxFuture<'a, io::Result<Option<Bytes>>> {
        self.read_range(path, range).boxed()
    }

    fn put_object<'a>(&'a self, path: &'a str, parts: Vec<Bytes>) -> BoxFuture<'a, io::Result<()>> {
        async move {
            self.store.put_object(path, parts).await?;
            self.unconfirmed_paths.lock().insert(path.into());
            Ok(())
        }
        .boxed()
    }
}
