//! Events that are not on the disk yet.

use std::{collections::BTreeMap, ops::Bound};

use coreguard_ledger::EventRange;
use coreguard_protocol::CoreIndex;

/// A read hashes a whole chunk, and each chunk stores about 12 peaks.
pub const CHUNK_EVENT_COUNT: usize = 64;

/// Chunks of up to [`CHUNK_EVENT_COUNT`] events.
#[derive(Default)]
pub struct Buffer {
    /// By core and end index.
    chunks: BTreeMap<(CoreIndex, u64), EventRange>,
    pub event_count: usize,
}

impl Buffer {
    /// Adds `range`, of which the buffer must have no event.
    pub fn insert_range(&mut self, core: CoreIndex, range: EventRange) {
        self.event_count += range.events.len();
        let previous_key = (core, range.get_indices().start);
        let range = match self.chunks.get(&previous_key) {
            Some(previous) if previous.events.len() + range.events.len() <= CHUNK_EVENT_COUNT => {
                let mut previous = self.chunks.remove(&previous_key).expect("it was just found");
                previous.events.extend(range.events);
                previous
            }
            _ => range,
        };
        let get_entry = |chunk: EventRange| ((core, chunk.get_indices().end), chunk);
        match range.events.len() {
            1..=CHUNK_EVENT_COUNT => self.chunks.extend([get_entry(range)]),
            _ => self.chunks.extend(range.split(CHUNK_EVENT_COUNT).map(get_entry)),
        }
    }

    /// Returns the first chunk of `core` that ends after `index`.
    pub fn find_chunk(&self, core: CoreIndex, index: u64) -> Option<&EventRange> {
        let keys = (Bound::Excluded((core, index)), Bound::Included((core, u64::MAX)));
        self.chunks.range(keys).next().map(|(_, chunk)| chunk)
    }

    pub fn iterate_chunks(&self) -> impl Iterator<Item = &EventRange> {
        self.chunks.values()
    }
}
