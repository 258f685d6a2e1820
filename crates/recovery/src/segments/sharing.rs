//! Lets concurrent fetches of one segment share a download.

use std::{collections::BTreeMap, sync::Arc};

use coreguard_network::TrafficClass;
use futures::{FutureExt, channel::oneshot, future::Shared};
use parking_lot::Mutex;

use super::{SegmentId, Segments, Selections};
use crate::{Source, recovery::Fetch};

/// Another fetch's segments. It fails if that fetch fails or is cancelled.
type Download = Shared<oneshot::Receiver<Arc<Segments>>>;

/// Fetches share only if their options match, so none inherits a lower priority or a cache.
type Key = (Source, TrafficClass, SegmentId);

/// The download in progress for each segment.
#[derive(Default)]
pub(crate) struct SharedDownloads(Mutex<BTreeMap<Key, Download>>);

/// The segments that one fetch downloads for all. Dropping it releases them.
pub(super) struct Claim<'a> {
    pub selections: Selections,
    downloads: &'a SharedDownloads,
    fetch: Fetch,
    sender: Option<oneshot::Sender<Arc<Segments>>>,
}

impl SharedDownloads {
    /// Claims the segments of `selections` that nobody downloads, and returns the others' downloads.
    pub(super) fn claim(
        &self,
        selections: &Selections,
        fetch: &Fetch,
    ) -> (Claim<'_>, Vec<Download>) {
        let (sender, receiver) = oneshot::channel();
        let (own_download, mut other_downloads) = (receiver.shared(), Vec::<Download>::new());
        let mut downloads = self.0.lock();
        let selections = selections.filter(|id| {
            let entry = downloads.entry((fetch.source, fetch.class, id));
            let download = entry.or_insert_with(|| own_download.clone());
            let is_own = download.ptr_eq(&own_download);
            if !is_own && !other_downloads.iter().any(|other| other.ptr_eq(download)) {
                other_downloads.push(download.clone());
            }
            is_own
        });
        (
            Claim { selections, downloads: self, fetch: fetch.clone(), sender: Some(sender) },
            other_downloads,
        )
    }
}

impl Claim<'_> {
    /// Passes `segments` to the fetches that wait for them.
    pub fn publish(mut self, segments: &Segments) {
        let sender = self.sender.take();
        // Entries are removed first, because a completed `Shared` no longer compares equal.
        drop(self);
        if let Some(sender) = sender.filter(|sender| !sender.is_canceled()) {
            // The last waiter may leave at any time.
            let _ = sender.send(Arc::new(segments.clone()));
        }
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let mut downloads = self.downloads.0.lock();
        for selection in &self.selections.0 {
            for &index in &selection.indices {
                downloads.remove(&(self.fetch.source, self.fetch.class, (selection.root(), index)));
            }
        }
    }
}
