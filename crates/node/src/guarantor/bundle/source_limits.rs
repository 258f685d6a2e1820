//! Limits the concurrent sources of one job.
//!
//! Anyone who has seen a package can upload it and then stall, so a new source is never refused. It
//! evicts the slowest one, other than the oldest. Shares and the uploads under the builder's own key
//! compete only with those of the same sender.

use std::sync::Arc;

use coreguard_protocol::{PeerId, Public, messages::PART_LEN};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::limits::Transfer;

/// A sender's next attempt can overtake the reset of its last.
const MAX_SOURCES_PER_SENDER: usize = 2;
const MAX_ANONYMOUS_UPLOADS: usize = 6;

/// The stream of an upload or a share.
#[derive(Clone)]
pub struct SourceStream {
    pub sender: PeerId,
    pub transfer: Arc<Transfer>,
    /// Whether the stream is an upload, and not the share of a co-guarantor.
    pub is_upload: bool,
}

struct Entry {
    stream: SourceStream,
    start_instant: Instant,
}

impl Entry {
    /// Returns bytes per second. It includes the part that is arriving, so that a new source ranks high.
    fn estimate_rate(&self) -> f64 {
        let len = self.stream.transfer.get_transferred_len() + PART_LEN;
        len as f64 / self.start_instant.elapsed().as_secs_f64()
    }
}

/// The sources that are running and not evicted, oldest first.
#[derive(Default)]
pub struct SourceLimits(Mutex<Vec<Entry>>);

impl SourceLimits {
    /// Counts `stream`, a source of a package of `builder`, until the guard is dropped.
    pub fn register_source(&self, stream: &SourceStream, builder: Public) -> impl Drop {
        let mut entries = self.0.lock();
        evict_if_full(&mut entries, MAX_SOURCES_PER_SENDER, |other| other.sender == stream.sender);
        let is_anonymous = |other: &SourceStream| other.is_upload && other.sender.0 != builder;
        if is_anonymous(stream) {
            evict_if_full(&mut entries, MAX_ANONYMOUS_UPLOADS, is_anonymous);
        }
        entries.push(Entry { stream: stream.clone(), start_instant: Instant::now() });
        scopeguard::guard((), |()| {
            self.0.lock().retain(|entry| !Arc::ptr_eq(&entry.stream.transfer, &stream.transfer));
        })
    }
}

/// Evicts one of the entries that `is_counted` accepts, if there are `max_count` of them.
fn evict_if_full(
    entries: &mut Vec<Entry>,
    max_count: usize,
    is_counted: impl Fn(&SourceStream) -> bool,
) {
    let counted = entries.iter().enumerate().filter(|(_, entry)| is_counted(&entry.stream));
    let rates = Vec::from_iter(counted.map(|(index, entry)| (index, entry.estimate_rate())));
    if rates.len() >= max_count
        && let Some(&(index, _)) =
            rates[1..].iter().min_by(|left, right| left.1.total_cmp(&right.1))
    {
        entries.remove(index).stream.transfer.evict();
    }
}
