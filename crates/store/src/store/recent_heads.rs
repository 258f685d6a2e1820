//! The heads of the last direct appends, which lookups would otherwise read from the disk.

use std::collections::VecDeque;

use crate::StoredRecord;
use crate::sections::Location;

/// About 24 slots at full load. Most imports are younger.
const CAPACITY_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct RecentHeads {
    /// In ascending order of location.
    records: VecDeque<StoredRecord>,
    byte_count: usize,
}

impl RecentHeads {
    /// Adds `records`, which follow all earlier ones.
    pub fn extend(&mut self, records: &[StoredRecord]) {
        self.byte_count += records.iter().map(get_memory_len).sum::<usize>();
        self.records.extend(records.iter().cloned());
        while let Some(oldest) = self.records.pop_front_if(|_| self.byte_count > CAPACITY_BYTES) {
            self.byte_count -= get_memory_len(&oldest);
        }
    }

    pub fn get(&self, location: Location) -> Option<StoredRecord> {
        let index = self.records.binary_search_by_key(&location, |record| record.location).ok()?;
        Some(self.records[index].clone())
    }
}

fn get_memory_len(record: &StoredRecord) -> usize {
    size_of::<StoredRecord>() + record.entry.guarantee.len()
}
